# An index never saw another seal

> Area: index.

**Found by** an independent test of the clients.

**How it showed.** After its node had joined by a snapshot, an index's level `sealed` stood still.

**Cause.** It waited without end for the seal of a block which that node could not prove.

**Fix.** It gives up on one seal after five seconds. Any later seal covers that block.

**Cost.** None that is known. It was not timed.

**Test.** `TestASealThatNobodyCanProveDoesNotHoldUpLaterOnes`.
