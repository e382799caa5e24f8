# A devnet with later accounts never started

> Area: tests.

**Found by** the project's own test `TestLaterAccountsOutlastRestartsAndLostDisks`. It has no script: only test networks were affected.

**How it showed.** A devnet whose disks are given an invented past never started its chain.

**Cause.** Since [another fix](backups-without-records-carry-on-old-epoch.md), a disk without its validator's record counts as empty. The devnet wrote the disks, but no records.

**Fix.** It writes each validator's record too, with `validator.PlantRecord` (a690b80).

**Cost.** None.

**Test.** `TestLaterAccountsOutlastRestartsAndLostDisks`.
