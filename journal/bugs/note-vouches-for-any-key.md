# A validator's note vouched for any key that it was started with

> Area: finality.

**Found by** an independent test of the fixes to seals.

**How it showed.** During a fork, a replaced validator's key was put on a founder's host, with that host's own as its next key. The founder handed over with the replaced key, which had sealed the other side. No procedure does this.

**Cause.** A note named no seat or key. For the same reason a validator signed an export's report with every key that it held, also a former one that it was given late.

**Fix.** The note names its seats, and the validator signs for no other. A host that moves to another seat is vouched for there like a new one.
A report is signed only with keys of those seats, and with none that lost its seat before the note began.

**What failed.** The first build stopped all signing while the validator held a foreign key, until it was vouched for again. But that vouched for the foreign key too, and two hosts that changed seats in one act would have waited for each other's handover for ever.
The longer note also made an earlier one read as damaged, so an upgrade erased it. An independent test of the fix found that. A shorter record is now read, as `TestANoteFromBeforeItNamedSeatsIsRead` shows.

**Cost.** Sixteen bytes in the note. A validator that is added again in another seat does not seal while it is needed and another is down.

**Test.** `TestANoteDoesNotVouchForAnotherValidatorsKey`, `TestAHostThatTakesOverAnotherSeatSealsOnlyOnceItIsVouchedFor` and `TestANewcomerDoesNotReportForAFormerKeyThatItGetsLater` in `internal/protocol/seal`.
