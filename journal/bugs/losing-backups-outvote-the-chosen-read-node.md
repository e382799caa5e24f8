# Backups of a settled fork's losing side resumed the chain past a read node of the chosen side

> Area: finality.

**Found by** an independent test of the hand-back: `epochs/losing-backups-outvote-the-chosen-read-node`, and `epochs/losing-backups-of-a-later-epoch-ignore-the-chosen-read-node`.

**How it showed.** Below the settled seq all disks were lost, and got backups that had been made on the losing side. After 6 s that side ran again without any order, and a final payment had changed its payee.

**Cause.** A validator took any follower that contradicted it for the loser. That is right for the disk that the operators chose to keep, but not for one that comes later.
If the losing side had changed its validators, the read node could not even prove its lock.

**Fix.** The record shows that the validator has already voted with this setting. If its disk then has no lock from after the settlement, it doubts its own side.
The disk counts as empty, and `disk trust` refuses. That needs no read node. A first fix also had a contradicting follower count as ahead, which did not reach across epochs, and was removed.

**Cost.** Availability: if such backups are all that is left, the operators must check their side, and remove the records, even if it is the chosen one. The same may follow a reboot of most hosts within 2 s of settling a fork.
A validator that has lost its record too has no such doubt, and `disk trust` there goes on from whatever side the backups hold.

**Test.** `TestABackupFromBeforeASettlementCountsAsEmptyOnceTheValidatorHasGoneOn` in `internal/node/validator`.
