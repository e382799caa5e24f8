# An ended successor called its parent's payment expired

> Area: answers.

**Found by** an independent test of the operator's tools.

**How it showed.** A successor was ended before it had run. Its node answered `expired`, with the scope `purchase`, about a payment that it had kept from its parent's last seconds.

**Cause.** Two places give that answer: one once the expiry has passed, and one once the chain has ended. Only the first asked whether the purchase could be a parent's.

**Fix.** Both ask.

**Cost.** None.

**Test.** `TestASuccessorThatHasEndedDoesNotCallItsParentsPaymentExpired` in `internal/node/rpc`.
