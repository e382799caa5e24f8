# Below the seq of a settled fork, `disk trust` gave up what a linked read node held

> Area: finality.

**Found by** an independent test of the epochs: `epochs/no-handback-below-the-settled-seq`.

**How it showed.** A fork was settled for its shorter side, and most disks were lost before that had passed the settled seq. Nothing was handed back, and the order was obeyed.

**Cause.** Validators ignored every follower's lock up to that seq, since it might be of the losing side.

**Fix.** They ask for it like any other, and their own chain tells the sides apart. A follower that proves a conflicting lock is ignored, and epochs are learned only with blocks that join the validator's chain.
A validator takes such blocks [only if it has locked one since the settlement](losing-read-node-outruns-the-chosen-in-a-handback.md), so that it has the chosen side's chain to compare with. Until then the order is refused.

**Cost.** A read node of the losing side that is in other epochs, or does not answer truly, makes `disk trust` refuse until it is stopped. The refusal names it.

**Test.** `TestValidatorsTakeBlocksBackBelowTheSeqOfASettledFork` in `internal/node/validator`, and `TestAReadNodeOfTheLosingSideOffersAWaitingValidatorNothing` in `internal/node/relay`.
