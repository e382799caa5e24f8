# A majority with sound disks waits after a reboot, a long stop, or beside an empty disk

**Still open.** These are the attempts, and why each would believe a disk that may be old.
An independent review accepted the first argument. It did not accept the other two as proofs, since their histories need operators who break the runbook. So those two may have cures.

**Found by** the project's own reviews, and shown on real processes by `history/known-most-hosts-rebooted`, `epochs/known-majority-waits-after-stop` and `epochs/even-committee-waits-for-empty-disk`.

**How it shows.** A majority is in touch, but too few of them can show that their disks are current. They wait for the absent ones, or for `disk trust`, and say so.

**After a reboot.** The attempt was a marker that outlives it: in the record, which is outside the data folder. Take three validators, of which 0 and 2 are in touch.

1. Validator 2 is cut off. Validator 0 loses power, and 1 dies. Then 0 boots, and meets 2.
2. Validator 2 is cut off, and an image of 0's host is taken. 0 and 1 finalize a payment. Then 1 is cut off, and 0 is restored from the image, and meets 2.

Whatever file outlives the reboot is in the image, so 0 and 2 hold the same bytes and hear the same messages. In the second history only one disk of three is old, so they must wait, and therefore in the first too.
Only a counter in hardware, which no image holds, would differ. Virtual machines have none to rely on. So the record only ever lowers the trust in a disk.

**After a stop of over 15 s.** The host still has its marker, so the attempt was to let that count for ever, and rely on the peers' [memory of incarnations](known-moved-and-back.md).

1. Validator 2 is cut off. Validator 0 is stopped for a minute, and 1 dies. Then 0 starts, and meets 2.
2. Validator 2 is cut off. Validator 0 is stopped, and a stand-in with a true copy of its disk is trusted, and finalizes a payment with 1. A minute later 0 starts on its first host, and meets 2.

Again 0 and 2 cannot tell, and the second history undoes the payment. `epochs/moved-trusted-and-back` runs it, and only the marker's expiry stops it. A longer life for the marker would only move the limit, and make [`disk trust` wait](moved-trusted-and-back.md) as long.

**Half of the validators, and an empty disk.** The attempt was to let the empty one rejoin on half, if its record shows no restart.

1. Of four validators, 3 dies, and 2 loses its disk. It meets 0 and 1.
2. A restart removes 0 and 1, which are cut off, and 2 and 3 finalize a payment. Then 2's host is restored from an older image, with a new data disk. It meets 0 and 1.

All three hold the same in both, record and all, and going on in the second [makes two chains](known-restart-rejoins-removed.md). An empty disk is what the runbook offers as always safe, so it must not rest on a file that may be old.
