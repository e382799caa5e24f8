# The blocks under one that nobody had could not be fetched

> Area: storage.

**Found by** following up [a neighbouring bug](older-gap-waits-for-a-newer.md): `operator/blocks-under-a-lost-one`, and with a longer hole `operator/blocks-far-under-a-lost-one`.

**How it showed.** Every node had pruned a few blocks. A new archive never got the older ones, which its seed had.

**Cause.** A gap was filled only from its top, by parent hashes.

**Fix.** When every source has failed on a gap, the node asks each for the latest block that it holds within it. The gap is split there, and both parts take turns, so the hole still closes if its blocks turn up.
That block must be in the node's own ancestry, or a seed must show a Merkle path from it to the top of the gap. A certificate is not enough: the losing side of a fork has those too.

**Limits.** Some source must still have the hashes, which validators keep for at least 90 days. A history of 32 spans is split no further. `kestrel_missing_blocks` is still an upper bound, and counts all under the hole.

**Cost.** One more question to each source in each round of failures. Nodes of earlier builds give no answer to the new questions. The folder's format is the same.

**Test.** `TestBlocksUnderOneThatNobodyHasAreFetched`, `TestCertifiedBlocksOfAnotherBranchAreNotFetched` and `TestSplitGapsCloseThroughCrashesAndJumps` in `internal/node/backfill`.
The first script now waits until the block to be lost has been made. On a slow start it had taken that block for pruned, and missed the bug.
