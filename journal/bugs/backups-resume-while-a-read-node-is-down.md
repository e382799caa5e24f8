# Backups resumed the chain without an order while a read node was down

> Area: finality.

**Found by** a review of the known issues, and shown by `epochs/backups-resume-while-a-read-node-is-down`.

**How it showed.** All disks were replaced with backups. The chain resumed after 6 s, without a final payment that a stopped read node held, and halted on the fork when that returned. Nobody had accepted a loss.

**Cause.** A disk that the record showed to be a copy only [waited for read nodes](archive-copy-resumes-chain-past-a-read-node.md), and no wait is long enough for one that is down.
A snapshot of the last run was not even known for a copy, and a lock that a read node had proven was forgotten with the processes.

**Fix.** A known copy counts as empty until `disk trust`, or until a restart of the chain has said what to keep. Three things make that knowledge good enough to act on.

- Once a second the validator saves, beside the record, a seq that it has locked and synced. A disk with less is a copy. The status and the order's answer give both numbers.
- That file also holds the latest lock that a read node has proven.
- A sound disk that was started twice without voting used to look like a copy, and would now have needed an order. So half of each boot number names the last process that voted on that disk.

The file is not part of the record, because a validator that cannot write its record must stop voting. This one vouches for nothing, so nothing waits for it.
We did not list the read nodes that a validator has known: most follow other read nodes, so the list would look complete when it is not.

**What is left** is [the order itself](disk-trust-then-fork-halt.md), and copies that hold the same bytes as the disk after a loss of power: images that bring their own record back, and snapshots of the last two seconds.

**Cost.** Availability: a chain that needs a copy waits for an order at each, even if read nodes have handed everything back. Reboots need none, except within 200 ms of the first vote on a replaced disk. One small synced write a second in `record-dir`.

**Test.** `TestKnownCopiesWaitForAnOrderHoweverLongAReadNodeIsDown`, `TestALockThatAReadNodeHasProvenOutlivesEveryProcess` and `TestRebootsNeedNoOrderHoweverOftenTheyInterruptTheWait` in `internal/node/validator`.
