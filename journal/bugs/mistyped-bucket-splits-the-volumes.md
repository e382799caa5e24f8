# A mistyped bucket left the volumes in two places

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** In a test, an archive that was started with another bucket moved volumes there. Once the setting was corrected, those counted as lost.

**Cause.** A folder took any bucket for its own.

**Fix.** Once volumes have left the disk, a run writes nothing until it has found one of them, or one of its catalogs, in the bucket. A name would not do, since objects may be copied to another store.

**Cost.** One read at a start. An archive that restarts after its bucket has lost everything needs an empty folder.

**Test.** `TestAFolderWritesNothingToABucketThatIsNotItsOwn` in `internal/state/store`.
