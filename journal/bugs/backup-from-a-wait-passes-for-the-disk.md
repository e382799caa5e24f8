# A backup from a start that only waited passed for the disk

**Found by** an independent test of recovery ([script](../../bugs/epochs/backup-from-a-wait-passes-for-the-disk/repro)). It came with [an earlier fix](upgrade-during-a-wait-calls-sound-disks-copies.md).

**How it showed.** Three validators lost power just as the chain resumed, and were restored from such backups while the read node was down. They went on with no order, and the same money became final at two shops.

**Cause.** The boot number of such a backup looks like an earlier build's, so only the lock in `.last` shows it to be a copy. That lock counted only if its boot was the record's.
The record gets a new boot at the first vote, and `.last` up to a second later.

**Fix.** The lock also counts if the record's boot descends from that of `.last`, which means that both processes had the same disk.

**Cost.** None that is known.

**What remains.** Without `.last`, as just after an upgrade, such a backup still passes ([script](../../bugs/epochs/known-backup-from-a-wait-before-an-upgrade/repro)): an earlier build leaves a random number on a sound disk that waited, too.
By reading, it also passes if two runs in a row end within a second of their first vote. Writing `.last` before the record might cure that, and has not been tried.

**Test.** `TestProgressOutlastsAProcessThatVotedOnTheSameDisk` in `internal/node/validator`.
