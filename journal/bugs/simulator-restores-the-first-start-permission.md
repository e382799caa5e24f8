# The simulator took a restored permission for a double signature

> Area: tests.

**Found by** the simulator's `storm-old-epochs`, in seed 627.

**How it showed.** The sole founder of a network that had grown signed a second first block.

**Cause.** The simulator was wrong. It gave that founder a backup from between `disk init` and its first start, took its record away, and cut it off.
The runbook forbade such a backup. The founder then holds the same bytes and hears the same messages as at the real first start, so no rule could stop it.

**Fix.** When that has happened to every founder, the simulator judges them as founders who were all prepared again. They may begin a second chain, which must not touch the first, and must stop once they hear of it.

**On real processes** `epochs/known-founders-restored-from-before-the-first-start` showed the same: the founders' shops were told of payments on a second chain.
The bytes are the same, but where and when they are read is not. So `disk init` now leaves a stamp with the host's boot id, the time, and the stamp's own time of birth, which no copy keeps.
A start in another boot, over a day later, or on another file voids the permission. The stamp is removed once the chain has begun.
An exception for a folder at another path [let backups through](copy-in-another-folder-keeps-the-permission.md).

**Still open:** `epochs/known-founders-rolled-back-on-their-first-day`. In one history the operators prepare the founders, and start them an hour later. In the other the chain runs for that hour, and then their volumes are rolled back
block by block, without a reboot, and their records are lost. The files, the boot and the clock are the same in both, and in the first they must begin.
A copy is not noticed either if its file system keeps no time of birth. The reboot and the day still count there.

**Cost.** A founder that reboots before the first start, or is started over a day late, must be prepared again. So must an unused folder that an earlier build has prepared.

**Test.** `TestPromisesHoldInASeedThatRestoresAPastCommittee` in `internal/lab/sim` runs the seed. The permission has since been [replaced](../cold-start.md).
