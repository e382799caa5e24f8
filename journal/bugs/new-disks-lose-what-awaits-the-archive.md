# Replacing disks loses the blocks that validators keep for their archive

**Still open.** No fix has been tried yet.

**Found by** an independent test of the operator's tools: `operator/new-disks-lose-what-awaits-the-archive`.

**How it shows.** The archive is behind by more than the validators' retention, so they keep the blocks that it lacks. Their disks are replaced in turn, each with a wait for `kestrel_missing_blocks` to reach 0. Then no node has those blocks.

**Cause.** Only pruning knows of those blocks. A new disk fetches by the retention alone, and so does the check of a removal.

**Test.** The script, which is expected to fail.
