# An abandoned archive took its branch back from its bucket

> Area: finality.

**Found by** an independent test of the operator's procedures.

**How it showed.** An archive had followed the false side of a fork, and stopped `on an abandoned branch`. It was given an empty folder, as the manual says, refilled that from its bucket, and stopped again.

**Cause.** A refill takes the catalog with the most blocks, whatever that folder knows about its own branch.

**Fix.** An archive saves as soon as it finds itself abandoned. A refill that meets such a save leaves the folder empty, since the catalogs after it may be earlier states of the same branch.
The archive then follows its seeds, and takes the history that they have pruned from those catalogs, block by block.
If they have pruned beyond the fork, it searches for the last block that both sides share. The first fix offered only the false tip, and so got nothing.

**Limit.** If both sides halt, neither is abandoned, and either may be the one that an archive of the ended chain is meant to serve. A refill then still takes the longer. The manual says to start from the exported folder again.

**Cost.** None on a payment's path. The common history is verified and uploaded once more.

**Test.** `TestAnEmptyFolderIsNotRefilledWithAnAbandonedBranch` in `internal/node/reader`.
