# A call that waited over a snapshot passed a revoked position off as current

> Area: answers.

**Found by** the test that asks every method at a node in trouble, once it also paused the node.

**How it showed.** `kestrel_block` waited for sub-blocks while its node loaded a snapshot. Its `as_of` then named a revoked partial block, and was not stale.

**Cause.** A position that the node no longer held was taken not to have been revoked.

**Fix.** It is taken to have been.

**Cost.** Such a call may get `stale` or `behind` needlessly.

**Test.** `TestNoAnswerOrEventPassesAnOldChainOffAsCurrent` in `internal/node/rpc`.
