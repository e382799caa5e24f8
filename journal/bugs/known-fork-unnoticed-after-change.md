# A fork went unnoticed on the side that had changed its validators

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-fork-unnoticed-after-change`.

**How it showed.** One side of a fork replaced a key before the sides met. It stayed current and kept no evidence, while a final payment of the other side was gone.

**Cause.** Evidence of an earlier epoch was dropped, since retired keys can forge it. And the other side took the epoch's proof for the operators' choice, without comparing its base.

**Fix.** A node compares the base of each ordinary epoch with its locked chain, and a conflict is a fork. A validator that a fork has stopped sends the evidence in its calls, which need no link, but only to nodes that know its epochs. A first version halted on such a conflict, and the simulator showed that the evidence then halted emptied disks, which were still in the old epoch. Evidence of an earlier epoch is verified, kept, logged and counted in `kestrel_past_forks`, which has an alert.

It halts the later side [only if its voters are still a majority](fork-halts-only-the-side-that-did-not-change.md). Anything more would let discarded keys stop the chain at will, and the earlier side has stopped anyway.

**Cost.** At most one more piece of evidence on the disk for each epoch.

**Test.** `TestBothSidesKeepEvidenceOfAForkThoughOneHasChangedItsValidators` and `TestTheLosingSideTellsOfAnEarlierEpochsForkAndHaltsNoEmptyDisk`.
