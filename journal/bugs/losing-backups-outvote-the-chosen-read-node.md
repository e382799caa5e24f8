# Backups of a settled fork's losing side resumed the chain past a read node of the chosen side

**Found by** an independent test of the hand-back: `epochs/losing-backups-outvote-the-chosen-read-node`.

**How it showed.** Below the settled seq all disks were lost, and got backups that had been made on the losing side. After 6 s that side ran again without any order, and a final payment had changed its payee.

**Cause.** A validator took any follower that contradicted it for the loser. That is right for the disk that the operators chose to keep, but not for one that comes later.

**Fix.** The record shows that the validator has already voted with this setting. If its disk then has no lock from after the settlement, it doubts its own side.
The disk counts as empty, no follower is dismissed, and one that proves another chain makes `disk trust` refuse, even if that chain is shorter.

**Cost.** Availability: such backups need `disk trust` even if they are of the chosen side, and a read node of the losing side holds that up until it is stopped. So may a reboot of most hosts within 2 s of settling a fork.
With no read node in reach, `disk trust` still goes on from whatever side the backups hold.

**Test.** `TestABackupFromBeforeASettlementCountsAsEmptyOnceTheValidatorHasGoneOn` in `internal/node/validator`, and `TestAReadNodeOfAnotherSideCountsForAValidatorThatDoubtsItsOwn` in `internal/node/relay`.
