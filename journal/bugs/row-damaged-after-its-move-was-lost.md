# A saved row that was damaged after its move to a volume was lost

> Area: storage.

**Found by** the seeded test that damages an archive's files and objects.

**How it showed.** A row was saved while it lay in the database, then moved to a volume, and damaged there before the next save. The archive never got it back.

**Cause.** No saved copy of the volume had it, and the search of the bucket left out the folder's own catalogs. After a long stop, those were also deleted within two saves.

**Fix.** For damage that no seed mends, the archive searches every catalog. A catalog stays for a day after it was replaced, and not after it was written. The audit now takes the volumes in turn, so one round finds any that is lost.

**Cost.** Such a search downloads each file of a day's databases once, and takes at most a fifth of the time.

**Test.** `TestNoDamageToAnArchivesDiskLosesHistory` in `internal/node/reader`, whose `-damage-seed` chooses other damage. `TestOneRoundOfAuditsFindsAnyLostVolume` in `internal/state/store`.
