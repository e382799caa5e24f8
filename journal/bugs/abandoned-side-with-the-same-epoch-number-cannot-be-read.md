# An abandoned node could not be read if the chosen side had an epoch with its number

> Area: finality.

**Found by** an independent test of the epochs: `epochs/abandoned-side-with-the-same-epoch-number-cannot-be-read`.

**How it showed.** Each side of a fork had begun an epoch 1, and a forced restart chose one. The loser's folder, the only record of what was undone, could then be neither started nor verified.

**Cause.** A node kept the proofs of its own branch only if the restart's had no epoch of that number.

**Fix.** Epochs are compared by their bases. A node's checkpoints are verified with the epochs of its own chain, and a lock in an epoch of the other side shows that it is abandoned, however short its chain.

**Cost.** None.

**Test.** `TestAnAbandonedFolderOpensWithTheEpochsOfItsOwnSide`.
