# One start without its record made a sound disk empty for good

> Area: halts.

**Found by** an independent test of the fixes to rejoining (`epochs/record-put-back-leaves-disk-empty`).

**How it showed.** Most validators started once without their records. With the records put back, they still said that they had no data.

**Cause.** [A disk without its record counts as empty](backups-without-records-carry-on-old-epoch.md), and that verdict was saved on the disk.

**Fix.** The disk keeps the trust that it had. Each start decides anew.

**Cost.** None.

**Test.** `TestADiskCountsAgainOnceItsRecordIsBack` in `internal/node/validator`.
