# A pruning validator with a new disk did not find its oldest minute's payments by id

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/pruning-node-lacks-its-oldest-minute-by-id`.

**How it showed.** `kestrel_block` listed a payment that `kestrel_payment` called outside the node's history. The answer was `pruned`, and never a verdict.

**Cause.** A gap that ended at the retention was dropped before its last purchases were indexed.

**Fix.** However the filling of gaps ends, what they have fetched is indexed.

**Cost.** None. A crash at that very moment still leaves the oldest minute `pruned` by id, until it is pruned or older blocks are fetched.

**Test.** `TestThePaymentsInAGapThatEndsAtTheRetentionAreFoundByTheirIDs` in `internal/node/backfill`.
