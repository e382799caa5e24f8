# A loss of power in a network's first blocks halted it

> Area: halts.

**Found by** the simulator's `storm-moves`, in 2 of 1,000 seeds, and shown on real processes by `epochs/power-loss-in-the-first-blocks`.

**How it showed.** All founders came back with their own disks, said that they had no data, and waited for their operators.

**Cause.** [A disk without its record counts as empty](backups-without-records-carry-on-old-epoch.md), and the first record was written beside the votes, some time after the first of them.

**Fix.** The first record is part of "sync, then send". It is written with the first sync after the disk has ceased to count as empty, before anything that this sync allows is sent.
For a founder that is when it uses its permission, and for any other empty disk when it rejoins. A validator that only waits still leaves no record.
Until a founder has locked something its record does not say that the chain has begun, so it can still be prepared again if its disk is lost during the first start.

**Cost.** One validator's first vote waits for that file. Format: the record has a field `first_start` for that moment, which an earlier build takes for a chain that has begun.

**Test.** `TestFoundersThatLosePowerInTheirFirstBlockResume` and `TestAFounderThatHasLockedNothingCanBePreparedAgain` in `internal/node/validator`. The simulator's test no longer excuses such a halt.
