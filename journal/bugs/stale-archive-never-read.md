# The index never read a stale archive that had its history

> Area: index.

**Found by** an independent test of the index: `index/stale-archive-never-read`.

**How it showed.** An index whose read node had pruned its place said that no node had the history, while its archive, which was cut off, had all of it.

**Cause.** `Follow` leaves a stale node in its first lap. That counted as a failure, so the read node's next reset was believed before the lap in which stale events are taken.

**Fix.** [Each node's word is kept](reset-though-a-node-has-the-history.md), and a node that was left for being stale has not said that it lacks anything.

**Cost.** None.

**Test.** "A stale node's history is read", in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
