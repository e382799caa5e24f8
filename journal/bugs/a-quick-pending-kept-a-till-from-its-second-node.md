# A quick pending kept a till from its second node

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** The first node answered each question about a paid request at once with `pending`. The till asked a thousand times a second, and never heard the honest second node, 20 ms away.

**Cause.** The first answer ended the race, and `pending` counted as a success.

**Fix.** An answer that does not move the sale on is that node's failure if it comes within a second, or three seconds after the request's expiry. The till then turns to the next node.

**Cost.** None at honest nodes, which hold the question. A false `cancelled` can still delay a till by 20 s.

**Tests.** `TestANodeThatPutsATillOffDoesNotKeepAnotherFromBeingHeard`, and its like in `till.test.ts`.
