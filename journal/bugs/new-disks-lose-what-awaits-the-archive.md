# Replacing disks lost the blocks that validators kept for their archive

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/new-disks-lose-what-awaits-the-archive`.

**How it showed.** The archive was behind by more than the validators' retention, so they kept the blocks that it lacked. Their disks were replaced in turn, each with a wait for `kestrel_missing_blocks` to reach 0. Then no node had those blocks.

**Cause.** Only pruning knew of those blocks. A new disk fetched by the retention alone, and so did the check of a removal.

**Fix.** A validator's report of what it holds includes what it keeps for an archive, so a removal needs another holder of that. A validator that has `archives` fetches whatever it has skipped of what any other keeps in that way,
and counts it as missing until then. Before it has heard from those in touch, that may be everything. It does not fetch again what it has pruned itself, which had reached an archive.

**Cost.** While no archive answers, a new disk fetches as much as the validator with the longest retention has, even if its own is shorter. The validator that has pruned least may then need `--give-up-history` to be removed.
No format changed, but a validator of an earlier build does not report those blocks.

**Test.** `TestANewDiskFetchesWhatTheOthersKeepForTheirArchive` and `TestARemovalCountsTheBlocksThatAwaitAnArchive` in `internal/node/backfill`.
