# A record that could not be written vouched for a backup of an ended epoch

> Area: finality.

**Found by** the project's own search for [the same mistake](unwritten-record-rejoins-the-removed.md) elsewhere, and shown on real processes by `epochs/unwritten-record-vouches-for-a-backup`.

**How it showed.** The volume with the founders' records was full while three validators became seven. Two founders then got backups of their data, and were cut off with the third. The same money was final in epochs 0 and 4.

**Cause.** A failed write left the record of epoch 0 in place, and warned that the disk would count as empty. It counted as a disk of that epoch. The write was also tried again only when the next warning was due.

**Fix.** A record that cannot be brought up to date is removed, so the warning is true. The write is tried again five times a second.
Damage could make a record old in the same way, since a lost field reads as epoch 0. So it now has a checksum, and a validator does not start if that is wrong.

A record that could not be removed either [was dealt with later](read-only-record-vouches-for-a-backup.md).

**Cost.** Availability: if most hosts reboot while their records [cannot even be overwritten](full-volume-loses-sound-records.md), the chain waits for `disk trust`. Format: the record has a field `checksum`, which earlier builds ignore. One without it is still read.

**Test.** `TestARecordThatCannotBeReplacedIsOverwrittenOrElseRemoved`, `TestAWriteOfTheRecordThatHangsIsReported`, `TestAValidatorEndsNoEpochUntilItsRecordCanBeWrittenAgain` and `TestNoFlippedBitChangesWhatARecordSays` in `internal/node/validator`.
