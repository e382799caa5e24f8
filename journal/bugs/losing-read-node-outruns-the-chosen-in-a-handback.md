# A hand-back took the losing side of a settled fork, and gave up the chosen side's read node

> Area: finality.

**Found by** an independent test of [a fix](no-handback-below-the-settled-seq.md), before any release: `epochs/losing-read-node-outruns-the-chosen-in-a-handback`.

**How it showed.** All disks were lost but for a backup from before the fork. A forgotten read node of the losing side linked first, `disk trust` was obeyed, and a final payment changed its payee.

**Cause.** The [longest chain among all validators](laggard-takes-the-losing-side-from-a-read-node.md) was taken to tell the sides apart, but it may be their common past.
And any follower that contradicted the validator counted as the loser, even one beyond the settled seq.

**Fix.** The validator no longer guesses. From a read node that has not passed the settled seq, it takes blocks only if its own lock is dated after it was given the setting, when the losing side had been stopped.
Otherwise `disk trust` refuses, names the read node and says why. A follower beyond the settled seq always counts for a validator that is not.

**Cost.** Such a read node must link to a validator that has run since the settlement and kept its disk. If there is none, the chain waits until the operators bring an archive, or stop the read node and give its blocks up.

**Test.** `TestAChainFromBeforeASettlementTakesNoSideFromAReadNode` in `internal/node/validator`, and `TestAReadNodeBeyondTheSettledSeqCountsForAValidatorOfTheLosingSide` in `internal/node/relay`.
