# An upgrade called sound disks copies, if an earlier build had waited on them

**Found by** an independent test of the epochs: `epochs/upgrade-during-a-wait-calls-sound-disks-copies`. [An earlier fix](backups-resume-while-a-read-node-is-down.md) had brought it in.

**How it showed.** All hosts rebooted. Two validators of three came back on 7ed8af3f, and waited for the third. After the upgrade those two said `This disk is an old copy`, and the chain waited for an order.

**Cause.** The disk's boot number was expected to be derived from the record's. Earlier builds draw it at random.

**Fix.** A strange number shows a copy only if that process was voting, or no validator has used the disk. A process that starts on a copy marks its own number, so the verdict lasts.
A field in the record would have said which build had run, but changes the format.

**Cost.** A backup that was taken while the validator only waited is now known for a copy only by the saved progress. Where that is missing, as under an earlier build, it waits for read nodes like a disk after a reboot.

**Test.** `TestAnUpgradeDuringAWaitNeedsAnOrderOnlyOnACopy` in `internal/node/validator`.
