# A start deleted files from a damaged folder before it set that aside

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/start-deletes-before-setting-aside`.

**How it showed.** An archive that lacked one empty file was started once. Its tables were gone from `damaged-*`, so putting the file back no longer helped.

**Cause.** The database was opened for writing before anything was checked. It deleted the tables that it did not list, and the volumes and checkpoints followed.

**Fix.** A folder is opened read-only first, and its identity, batches, volumes and purpose are checked. It counts as new only if it has no table, volume, checkpoint or log to speak of. Unused checkpoints are removed only once the chain has loaded.

**Cost.** A start reads the database's logs twice.

**Test.** `TestLostWritesAreFoundBeforeAnythingIsChanged` and `TestAFolderThatIsRefusedIsLeftAsItWas` in `internal/state/store`.
