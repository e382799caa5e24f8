# A record on a read-only volume vouched for a backup of an ended epoch

> Area: finality.

**Found by** the fix of [the same mistake on a full volume](unwritten-record-vouches-for-a-backup.md), which left it open, and shown by `epochs/known-read-only-record-vouches-for-a-backup`. An independent test showed it on a volume that hangs.

**How it showed.** The founders' records were read-only while three validators became seven. Two founders then got backups, and were cut off with the third. The same money was final in epochs 0 and 4.

**Cause.** A validator that could neither write nor remove its record only warned, and went on voting. We had thought that stopping it would not help, since the others can end the epoch without it.
But then it is like any validator that was down during the change, and a majority has its records. The harm came from counting its votes.

**Fix.** Such a record makes the disk count as stuck: the core hears of no further sync, so the validator casts no vote and is no witness.
It tries a write before its first promise, before it votes for an act that ends the epoch, and before it speaks in a later one. It carries on by itself once a write or a removal succeeds.

A volume that fails between that trial and the epoch's first lock leaves the validator voting until the next write has failed: 200 ms, or 5 s if it hangs. A crash at that moment leaves the same old record on a sound volume.

**Cost.** Availability: if most validators' record volumes are read-only or hang, the next change of validators halts the chain until they are mended. The readiness check does not know of that beforehand.
Each start and each change waits for one more write of the record, which is two syncs.

**Test.** `TestAValidatorEndsNoEpochUntilItsRecordCanBeWrittenAgain`, `TestOnlyTheValidatorWhoseRecordIsStuckStopsVoting` and `TestAWriteOfTheRecordThatHangsIsReported` in `internal/node/validator`.
