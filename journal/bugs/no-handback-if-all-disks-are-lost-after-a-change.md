# After a change of validators, nothing was handed back if all disks were lost

> Area: finality.

**Found by** an independent test of the epochs: `epochs/no-handback-if-all-disks-are-lost-after-a-change`.

**How it showed.** All validators lost their folders, and kept their records. A linked read node had the whole chain, but none took an epoch or a block from it.

**Cause.** A record of a later epoch keeps a validator out of its seat, and only one with a seat asked its followers for anything.

**Fix.** It asks them too. Their proofs of epochs give it its seat, and the blocks then come back as usual.

**Cost.** None. A read node that has not passed the seq of a settled fork still teaches it no epoch, since that [may be the losing side's](losing-read-node-outruns-the-chosen-in-a-handback.md).
That is open: `epochs/known-all-disks-lost-below-a-settled-seq`. The record would have to name a partial block of the chosen side, and the read node prove that it has it.

**Test.** `TestValidatorsLearnTheEpochOfTheirRecordsFromAReadNode` in `internal/node/validator`.
