# A backup from before an upgrade stopped the index

> Area: index.

**Found by** an independent test of the fixes to the index (`clients/backup-from-before-an-upgrade-stops-the-index`).

**How it showed.** After an older version's backup was restored, a running index stalled. After `pg_restore --clean` it never started again.

**Cause.** The index migrated only at its start. And `--clean` leaves the new table `backlogs` in place, which the migration then failed to create.

**Fix.** The index upgrades the schema whenever it reads its cursor anew, unless the database is empty and so awaits a restore. The migration replaces a table that was left over.

**Cost.** None.

**Test.** `TestABackupFromAnOlderSchemaIsUpgradedUnderARunningIndex`.
