# A damaged segment made an archive exit at every start

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** A bit flipped in a checkpoint's segment, and was saved. Each start set the folder aside, downloaded the same bit, and exited.

**Cause.** Saves did not check checkpoints, and a refill checked only a catalog's database.

**Fix.** Before each save the archive reads its checkpoints back. A damaged one is given up, so the next shares no file with it. A ledger that is kept is checked too. A refill opens a replica on each catalog before it takes that, and passes over those that fail. If none is left, the archive starts from a seed's snapshot, and [fetches its history from the catalogs](archive-on-its-backup-never-gets-its-buckets-history.md).

**Cost.** An archive hashes its checkpoints, mostly two, for each save, and a refill loads it twice. A node without a bucket whose checkpoints are all damaged still sets its history aside.

**Test.** `TestAnArchiveWhoseOnlyCatalogHasDamagedCheckpointsKeepsItsHistory` in `internal/node/reader`.
