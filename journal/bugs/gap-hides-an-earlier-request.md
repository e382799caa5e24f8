# A gap in the history hid an earlier request

> Area: index.

**Found by** an independent reading of the code.

**How it showed.** After a jump to a snapshot, a node said `pruned` of a paid request whose whole lifetime it held.

**Cause.** The search for the lifetime's end took every missing header for an early one.

**Fix.** If that finds nothing, it searches the stretch of history in which the request expired. A result counts only if the next header is held too.

**Cost.** A second search, for a request that the first does not find.

**Test.** `TestAGapInTheHistoryHidesOnlyTheRequestsWhoseLifetimeItCuts`.
