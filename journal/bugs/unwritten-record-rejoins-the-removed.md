# A record that could not be written revived the removed half

> Area: finality.

**Found by** an independent test of the fixes to rejoining: `epochs/unwritten-record-rejoins-the-removed`.

**How it showed.** The volume with a validator's record was full while a restart removed two of four. That validator later lost its data, and reached only the removed two. The same money was final on two chains.

**Cause.** Since 916bdc5 a record that named no restart was [taken as proof that there had been none](even-committee-waits-for-empty-disk.md). But a failed write only warned, and the validator consented all the same.

**Fix.** That rule is gone. Refusing the consent would have cured this case, but not [a record that is left behind](first-hosts-record-rejoins-the-removed.md).

**Cost.** The same as there.

**Test.** `TestAnEmptyDiskDoesNotRejoinHalfOfTheValidatorsWhateverItsRecordSays` in `internal/node/validator`.
