# A new data folder's own name was not synced

> Area: storage.

**Found by** a reading, in an independent test of the core.

**How it showed.** On an emulated disk that keeps only what was synced, a loss of power in a node's first run took its whole folder. No real file system was tried.

**Cause.** Only the opening of an existing folder synced the folder above.

**Fix.** That of a new one does too.

**Cost.** Two syncs at the first start.

**Test.** `TestANewFoldersOwnNameSurvivesAPowerLoss` in `internal/state/store`.
