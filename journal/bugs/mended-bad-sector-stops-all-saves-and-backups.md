# A mended bad sector stopped all saves and backups

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** Long after its rows had been fetched again, one bad sector failed every save and backup, so no validator pruned.

**Cause.** Volumes were copied whole, with the bytes that no row points to any more.

**Fix.** Bad sectors and a lost end are copied as zeros. The copy fails only while a row lies there that is not known to be lost.

**Cost.** A walk through the series' rows, for a volume with such a hole. A row that no node has holds up saves for the hour after which a sector counts as bad.

**Test.** `TestAVolumeWhoseLostRowsWereFetchedAgainStopsNoSave` and `TestABadSectorStopsABackupOnlyUntilItsRowsAreFetchedAgain` in `internal/state/store`.
