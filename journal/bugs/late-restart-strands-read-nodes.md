# A restart that was held back abandoned the running chain's read nodes

> Area: finality.

**Found by** an independent test of restarts, with `epochs/late-restart-strands-read-nodes`.

**How it showed.** The holder of a late restart returned and was held back, but gave the proof to a read node, which stopped for good. A client that asked the holder first could not pay.

**Cause.** Only the calls between validators withheld such a restart.

**Fix.** A node tells read nodes of a restart only with the first partial block of its epoch. `kestrel_epochs` moves a restart that is known to be outrun from `proofs` to `held_back`, which only the commands for restarts read. A client that asks before the holder has heard from the running chain still learns of it.

**Cost.** Read nodes hear of a restart later, unless it is submitted to them.

**Test.** `TestAReaderHearsOfARestartOnlyOnceThatHasBegun` and `TestARestartThatTheChainHasOutrunMisleadsNoClientAndIsNotSubmittedAgainUntilItHasBegun`.
