# Subscribers waited only for a node's first damaged row

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/second-damaged-row-is-not-waited-for`.

**How it showed.** At a second damaged row, over 60 blocks after the first, a shop was reset at once, and heard of 88 of 92 payments.

**Cause.** The wait began again when the number of damaged rows changed. One, mended, and one again looked like no change.

**Fix.** The store counts the changes to its list, and the wait follows that count.

**Cost.** None.

**Test.** `TestSubscribersWaitForEachDamagedRow` in internal/state/replica.
