# An upgrade calls sound disks copies, if an earlier build has waited on them

> Area: halts.

**Found by** an independent test of the epochs: `epochs/upgrade-during-a-wait-calls-sound-disks-copies`. [An earlier fix](backups-resume-while-a-read-node-is-down.md) had brought it in.

**How it showed.** All hosts rebooted. Two validators of three came back on 7ed8af3f, and waited for the third. After the upgrade those two said `This disk is an old copy`, and the chain waited for an order.

**Cause.** The disk's boot number was expected to be derived from the record's. Earlier builds draw it at random.

**Tried, and undone.** A strange number was taken for a copy only if that process had been voting. That let [backups resume the chain with no order](backup-from-a-wait-passes-for-the-disk.md), and undid a final payment.

**Still open.** Take two histories under 7ed8af3f:

1. A validator votes, reboots, and only waits.
2. It reboots, only waits, and is backed up. Then it votes in the same epoch, and later gets that backup.

In both the record has the random number of the process that voted last, and the disk has another, of a process that only waited. That build saves nothing that says which came first.
In the second the disk has forgotten votes, so both must wait for an order, unless enough other validators have their disks.

**Test.** The script, which is expected to fail.
