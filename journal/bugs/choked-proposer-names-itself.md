# A proposer whose own link was full kept its turn, and dropped the other lanes' payments

> Area: halts.

**Found by** the simulator, in the weather `thin-busy`, while we measured [another cure](known-thin-links.md). It has no script.

**How it showed.** One validator's link shrank just as it became the proposer. It proposed for two or three blocks in a row, and up to 1,700 payments that healthy lanes had accepted were dropped. That took about one run in 100.

**Cause.** A successor must be live and current, by its latest status. The proposer's full link delayed or lost all statuses, so nobody seemed so, and it named itself.
It then closed the next block, which was the last chance of the sub-blocks that could not reach it. The others saw progress, and did not depose it.

**Fix.** If messages reach a proposer clearly later than they reach most validators, any fit validator that is not gone may succeed it.
Both traced seeds then dropped nothing, and 200 others had no late verdict and no drop beyond the half second after the shrinking, against one run with each.

**Cost.** Such a proposer may name one that is really behind, which costs a failover.

**Test.** `TestAProposerWhoseOwnLinkIsFullHandsOverThoughAllSeemSilent` in `internal/protocol/consensus`.
