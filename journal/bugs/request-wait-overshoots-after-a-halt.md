# After a halt, a paid request was called pruned at a node that held its minute

> Area: clients.

**Found by** an independent test of the clients: `clients/request-wait-overshoots-after-a-halt`.

**How it showed.** `kestrel receipt URI` confirmed a request before a halt, and ended as `pruned` after it, with the same history.

**Cause.** To find where to begin, the client went back one block for each slot. Slots without blocks made it overshoot, into blocks that the node lacked.

**Fix.** If that block is pruned, it bisects between there and the latest for one that is held and no later than the request's first slot.

**Cost.** A few more questions before a true `pruned`.

**Test.** `TestAfterAHaltARequestIsFoundAtANodeThatHoldsItsMinute`, and its twin in the SDK's `request.test.ts`.
