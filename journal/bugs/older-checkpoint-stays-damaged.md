# An archive without a bucket kept a damaged checkpoint

> Area: storage.

**Found by** the sweep of damage, once it covered archives without a bucket.

**How it showed.** After a bit had flipped in the older of two checkpoints, the archive ran on an idle chain, and `verify` still called its folder damaged.

**Cause.** Only an archive with a bucket read its checkpoints back, before each save.

**Fix.** Every archive does so, soon after its start and then every ten minutes. Validators do not, since hashing the ledger would compete with payments. They [rebuild it](set-aside-history-never-comes-back.md) if a start finds no sound checkpoint.

**Cost.** Such an archive hashes its checkpoints once in ten minutes.

**Test.** `TestAnArchiveWithoutABucketGivesUpADamagedCheckpointThatNobodyReads` in `internal/node/reader`.
