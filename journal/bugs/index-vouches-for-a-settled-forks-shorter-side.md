# An index on the shorter side of a settled fork listed undone payments

> Area: index.

**Found by** an independent test of [an earlier fix](index-vouches-beside-its-abandoned-node.md): `epochs/index-vouches-for-a-settled-forks-shorter-side`.

**How it showed.** The index's only node was on a fork's losing side, at seq 40. A forced restart chose the other, at 120. The node reported that, and the index went on listing an undone payment as final.

**Cause.** The index saw a conflict in a restart only if the base was before its own last lock.

**Fix.** An index that has no current node, and knows of a forced restart ahead of it, asks for a path from its last lock to the restart's base: `Client.CheckKept`. A missing path counts as a conflict.

**Cost.** An index on the right side reports a conflict too, while its nodes are all stale and lack that path. It ends when a current node carries on.

**Test.** `TestAnIndexOnTheShorterSideOfASettledForkStopsVouching` in internal/index.
