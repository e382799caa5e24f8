# A start on a full volume removed a sound record

> Area: halts.

**Found by** an independent test of the fixes to records: `epochs/full-volume-loses-sound-records`.

**How it showed.** A growing log filled the volume with the records, and the validators were started again one by one. After a later stop of 16 s they all said that they had no data.

**Cause.** Each run writes the record, and [one that could not be replaced was removed](full-record-volume-hides-a-copy.md). The log then took the room.

**Fix.** A record that cannot be replaced is overwritten in place. Only if that fails too is it removed.

**Cost.** A loss of power during such a write could tear it, and the validator then does not start until the record is removed.
A file system that copies on write may have no room even for this, though [btrfs now has](full-btrfs-volume-loses-records.md). There the record is still removed, with a warning, and the disk counts as empty after a reboot or a long stop.

**Test.** `TestARecordThatCannotBeReplacedIsOverwrittenOrElseRemoved` in `internal/node/validator`.
