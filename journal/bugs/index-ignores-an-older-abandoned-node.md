# An index learnt of no restart from an abandoned node of an older build

> Area: index.

**Found by** a review of [an earlier fix](new-client-ignores-an-old-nodes-restart.md), which left it open. It has no script.

**How it showed.** The index's only node was of a build that sends no `beginning`, and a forced restart had abandoned it. The index was `stale`, but showed the undone payments as final.

**Cause.** The client refused the restart, since nothing showed that it had begun, and then told nobody of it. A newer node offers such a restart as `held_back`, which the index heeds while no node is current.

**Fix.** The refusal is an `UnprovenRestartError`, which carries the restart. `PendingRestarts` returns that with the others, and an index that cannot connect at all finds it in the error. The client still follows no such restart.

**Cost.** An index that starts beside only such nodes cannot ask what the restart kept. Unless its last lock is the base, it says `conflict` until a current node carries on from its rows.

**Test.** `TestAnIndexLearnsOfARestartFromAnAbandonedNodeOfAnOlderBuild` in `internal/index`.
