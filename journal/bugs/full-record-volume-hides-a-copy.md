# A record that could not be written made a backup pass for the current disk

> Area: finality.

**Found by** an independent test of the fixes to records: `epochs/full-record-volume-hides-a-copy`.

**How it showed.** The volume with the records was full when three validators were stopped for a backup. Later they all got those backups, and resumed at once, without a final payment that a read node held.

**Cause.** A record that could not be replaced was [removed](unwritten-record-vouches-for-a-backup.md) only if its epoch had ended. This one still named the process that had used the backup last, so that [was not taken for a copy](archive-copy-resumes-chain-past-a-read-node.md).

**Fix.** Any record that cannot be brought up to date is removed. A full volume [seldom needs that](full-volume-loses-sound-records.md).

**Cost.** Availability: if most validators start and their hosts then reboot, all while no record can be written, the chain waits for `disk trust`.

**Test.** `TestARecordThatCannotBeReplacedIsOverwrittenOrElseRemoved` in `internal/node/validator`.
A known copy now needs an order, so the script gives that at once, before the read node is in reach. It also requires that the backup is known for one.
