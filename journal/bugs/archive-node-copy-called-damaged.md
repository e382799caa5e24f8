# A validator called an archive node's sound folder damaged

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/archive-node-copy-called-damaged`.

**How it showed.** If the archive had stopped while it showed a provisional partial block, a validator on its copy set everything aside.

**Cause.** Every stored partial block above the lock had to be in the Raft log, and a read node keeps none.

**Fix.** A provisional partial block without its sub-blocks is dropped at the start. No validator can have voted for it from that disk.

**Cost.** None.

**Test.** `TestAValidatorDropsTheProvisionalTailOfAReadNodesFolder` in `internal/protocol/consensus`.
