# A read node of the losing side kept a settled chain from resuming

> Area: halts.

**Found by** an independent test of [the fix that caused it](known-live-snapshots-resume-chain-past-a-read-node.md): `epochs/losing-read-node-stops-a-settled-chain`.

**How it showed.** A fork was settled for its shorter side, after a long stop. One read node of the other side had not been emptied, and the kept validators counted as empty until `disk trust`.

**Cause.** They waited for that node's later lock, although they would never have taken blocks that might be the loser's.

**Fix.** A disk that is not known to be a copy waits for no such lock.

**Cost.** None. A backup from before the settlement [still counts as empty](losing-backups-outvote-the-chosen-read-node.md).

**Test.** `TestAReadNodeOfTheLosingSideDoesNotKeepASettledChainWaiting` in `internal/node/validator`.
