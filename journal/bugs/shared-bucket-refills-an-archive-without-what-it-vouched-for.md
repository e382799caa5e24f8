# A shared bucket refilled an archive without what it had vouched for

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** A new disk was filled from the other archive's catalog, which had more receipts but lacked signed payments that validators had pruned.

**Cause.** Catalogs are ranked by their receipts, and only the first was ever used.

**Fix.** The archive [fetches what it lacks from the other catalogs](archive-on-its-backup-never-gets-its-buckets-history.md), so the ranking only saves time.

**Cost.** As there.

**Test.** `TestARefillFromAnotherArchivesCatalogGetsWhatThatLacks` in `internal/node/reader`.
