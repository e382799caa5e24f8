# A backup from a start that only waited passed for the disk

> Area: finality.

**Found by** an independent test of recovery (`epochs/backup-from-a-wait-passes-for-the-disk`). It came with [an earlier fix](upgrade-during-a-wait-calls-sound-disks-copies.md).

**How it showed.** Three validators lost power just as the chain resumed, and were restored from such backups while the read node was down. They went on with no order, and the same money became final at two shops.

**Cause.** The boot number of such a backup looks like an earlier build's, so only the lock in `.last` shows it to be a copy. That lock counted only if its boot was the record's.
The record gets a new boot at the first vote, and `.last` up to a second later.

**Fix.** The lock also counts if the record's boot descends from that of `.last`, which means that both processes had the same disk.
That was not enough: the backup still passed where `.last` was missing, as just after an upgrade (`epochs/backup-from-a-wait-before-an-upgrade`).
So the earlier fix, which cured only a wait, is undone. A boot number that is neither the record's nor derived from it shows a copy again, whatever `.last` says.

**Cost.** Availability: an upgrade during a wait [needs an order](upgrade-during-a-wait-calls-sound-disks-copies.md) again. No format has changed.

**Test.** `TestWaitingOnABackupDoesNotMakeItPassForTheDisk`.
