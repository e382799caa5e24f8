# A key that was added again sealed a second side

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** One key of four ran twice, and sealed with two others. One of those was rebuilt on the other side, removed, and added again with its key. It completed the handover of its former committee, and the same money was sealed twice.

**Cause.** Every key that the latest epoch had added counted as new. The process had to restart for its new seat, which hid that until [an unreleased fix](restarted-newcomer-stops-sealing.md).

**Fix.** A process is new only if none of its keys is in an earlier committee.

**Cost.** A key that is added again without its note waits as a new host does.

**Test.** `TestANewcomerThatHoldsAFormerValidatorsKeyIsNotNew`.
