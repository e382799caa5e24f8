# A record that was left on a validator's first host revived the removed half

> Area: finality.

**Found by** an independent test of the fixes to rejoining: `epochs/first-hosts-record-rejoins-the-removed`.

**How it showed.** A validator moved, and had a part in a restart that removed two of four. Its new host was lost, so it started on the first with an empty disk, and reached only the removed two. The same money was final on two chains.

**Cause.** Since 916bdc5 an empty disk [needed fewer witnesses](even-committee-waits-for-empty-disk.md) if its record named no restart. That record was from before the move. So an old record was worse than none.

**Fix.** That rule is gone, with the record's fields for it. What a record says only ever lowers the trust in a disk.

**Cost.** Availability: half of the validators [again cannot take back an empty disk](even-committee-waits-for-empty-disk.md). Format: `restarts_below` and `key` in a record are ignored.

**Test.** `TestAnEmptyDiskDoesNotRejoinHalfOfTheValidatorsWhateverItsRecordSays` in `internal/node/validator`.
