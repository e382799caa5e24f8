# An abandoned node made a paid request "expired"

> Area: clients.

**Found by** an independent test of the clients: `clients/abandoned-node-makes-a-paid-request-expired`.

**How it showed.** After a forced restart, a request was paid and final on the chosen chain. Both clients called it expired unpaid, because their first node was on the abandoned branch.

**Cause.** They asked that node for the seq at which the request's minute began, and read the chosen chain from there. That chain had reached the seq only after the payment.

**Fix.** The clients [refuse blocks that a restart has undone](block-by-number-comes-from-the-abandoned-branch.md). And they no longer trust the seq: unless the first partial block that they read is the chain's first, or is dated no later than the request's first slot, they begin again.

**Cost.** None.

**Test.** `TestAnotherBranchCannotMakeAPaidRequestExpired`, and "a start that was taken from another branch does not make a paid request expired" in the SDK.
