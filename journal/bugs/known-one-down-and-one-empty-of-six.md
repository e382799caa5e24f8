# Six validators waited although only one was down

**Found by** an independent test of [an earlier fix](moved-disk-is-a-witness.md), which had caused it: `epochs/known-one-down-and-one-empty-of-six`.

**How it showed.** Of six validators one was down. Together, one lost its disk, one rebooted, and one's process restarted. The chain stood still until `disk trust` on the rebooted one. Nothing was lost.

**Cause.** The restarted one may have moved and come back, so it counted as unproven. The rule allowed for a whole minority of old disks besides those that were known to be empty.

**Fix.** If half of the validators are sure of their disks, an empty disk counts as an unproven one. So half are enough whenever only one is absent.

**Why that is safe.** Let *m* be the minority, so that an even committee has 2*m* + 2 members. The promise is for at most *m* disks that are lost or old, and a disk that has moved and come back is old.

- Of 2*m* + 1 witnesses, at least *m* + 1 then remember all that they have said, whichever those are. Every majority has one of them. So the fence is above any round that was open, and a log that covers all their logs has every locked entry.
- That needs no witness to know what its disk is worth. One that only calls itself empty, for want of a record or because it is new, reports its true round and log, and is among those who remember.
- If the restarted one has moved, those *m* + 1 are all its peers. More than *m* of its 2*m* + 1 peers saved the stand-in, so one of them is a witness. That one tells it, or is no witness of its, and it finds no fence.
- An empty disk's own fence still needs a majority that have theirs, since it may have forgotten a restart.

In short, an empty disk is the oldest of backups, and the same validators already went on if that one had a backup.

**Not taken.** The same count would let empty disks stand in when fewer than half are sure. The promise allows that, but an empty disk is a sign that more may be wrong, and no build has gone on there.

**Cost.** Beyond the promise, a margin is gone: if the restarted one has moved and come back, the rebooted one is a backup, and the third is empty, then half of six disks are lost, and the rest go on without what only the absent one holds. 7ed8af3f did so too. No format has changed.

**Tests.** The script, and `TestHalfOfTheValidatorsAreEnoughIfOnlyOneIsAbsent` in `internal/protocol/consensus`. `TestOneOldAndOneEmptyDiskOfSixUndoNothing` and `TestAnEmptyDiskCountsForNothingUnlessHalfAreSure` guard its limits. The simulator and the checker no longer excuse this wait.
In 1,500 storms on six or eight validators the old rule then failed 7 times, and the new one never. Of 3,000 more with moves or backups none lost anything, and one met [another wait](old-disks-guess-costs-a-proof.md) that is still open.

## What must still wait

With two absent, these histories of six validators look alike to 0, 3, 4 and 5. In both, 4 and 5 have been cut off for some seconds, and now 1 and 2 are out of reach.

1. The process of 0 restarts, and 3 reboots.
2. A backup of 3 is taken. Then 0 moves to another host, and finalizes a payment with 1, 2 and 3. It comes back to its first host within 15 s, and 3 is restored.

In the second only two disks are old, and going on undoes the payment. So they must wait in the first too: `TestKnownIssueHalfOfTheValidatorsWaitIfOneOfThemHasRestarted`.
