# A majority with sound disks waits after a reboot or a long stop

> Area: halts.

**Still open,** because no cure is safe. For each case there are two histories that the validators cannot tell apart, and in the second going on undoes a final payment.

**Found by** the project's own reviews, and shown on real processes by `history/known-most-hosts-rebooted` and `epochs/known-majority-waits-after-stop`.

**How it shows.** A majority is in touch, but too few of them can show that their disks are current. They wait for the absent ones, or for `disk trust`, and say so. If all come back, nobody waits.

**After a reboot.** The attempt was a marker that outlives it: in the record, which is outside the data folder. Take three validators, of which 0 and 2 are in touch.

1. Validator 2 is cut off. Validator 0 loses power, and 1 dies. Then 0 boots, and meets 2.
2. Validator 2 is cut off, and an image of 0's host is taken. 0 and 1 finalize a payment. Then 1 is cut off, and 0 is restored from the image, and meets 2.

Whatever file outlives the reboot is in the image, so 0 and 2 hold the same bytes and hear the same messages. In the second history only one disk of three is old, so they must wait, and therefore in the first too.
Only a counter in hardware, which no image holds, would differ. Virtual machines have none to rely on. So the record only ever lowers the trust in a disk.

**After a stop of over 15 s.** The host still has its boot id and its marker, so the attempt was to let that count for ever, and rely on the peers' [memory of incarnations](known-moved-and-back.md).
Both histories begin alike: validator 2 is cut off, and 0 is stopped on host A, which never reboots.

1. Validator 1 dies. A minute later 0 starts, and meets 2.
2. The volume of 0 gets a snapshot, and is attached to host B. There its operator runs `disk retire`, starts it, and runs `disk trust`, truthfully, since it is the disk itself and has lost nothing. With 1 it finalizes a payment.
   Host B is then lost with the volume, and 1 is cut off. The operator restores the snapshot on A, where the record never went stale, because the epoch is the same. Validator 0 starts, and meets 2.

Every step of the second is in the runbook, the key never runs twice, and only one disk of three is old, so the first promise binds. Yet A has the same memory and the same record in both.
A snapshot of a volume keeps every inode, with its generation and its change time. Validator 2 has heard nothing in either, and only 1 knows of the incarnation on B.
`epochs/snapshot-from-before-a-move` runs the second history. It holds, and on a build whose markers never expire the same money was final twice.

With more validators, let any minority of the stopped ones be such. They and the absent ones are a majority exactly when [the present rule](../../docs/consensus.md#which-witnesses-can-be-believed) waits, so no lower count of witnesses is safe either.

Three ways round were considered.

- **A longer life for the marker** only moves the limit, and makes [`disk trust` wait](moved-trusted-and-back.md) as long.
- **Having `disk retire` erase the marker** needs host A, and a volume is often moved because that is out of reach.
- **Noting that the volume has stayed mounted** would tell these two histories apart, but not if B runs on a copy or an empty disk. That is `epochs/moved-trusted-and-back`, where the operator forgets `disk retire`.
  It loses nothing today, and would lose a final payment again to spare a wait that one command ends.

Two cases that were once listed here have their own entries: [half of the validators and an empty disk](even-committee-waits-for-empty-disk.md), and [a key that is changed during a short stop](known-key-changed-during-a-stop.md).
