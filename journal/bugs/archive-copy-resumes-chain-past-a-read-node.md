# Archives in place of most disks resumed the chain past a read node

> Area: finality.

**Found by** an independent test of the epochs: `epochs/archive-copy-resumes-chain-past-a-read-node`.

**How it showed.** Three disks of four were lost, and replaced with an archive. The chain went on at once, without a final payment that a read node held, and then halted on the fork. With empty disks nothing was lost.

**Cause.** Once all validators answer, unproven disks count, so nobody waited for the read nodes to hand their blocks back.

**Fix.** The record names the last process that voted. A disk that another has used last counts as empty until the validators have been back for 6 s, and for as long as a read node [has proven](copies-forget-a-proven-read-node.md) a later lock than it has.
That is what `disk trust` waits for.

A snapshot from within the validator's last run names the same process, and looks like the disk after a loss of power. So [a later fix](known-live-snapshots-resume-chain-past-a-read-node.md) makes that wait too.

**Cost.** Availability: a chain that needs such a copy resumes up to 6 s later, and so does one whose validators were started twice after a reboot, without voting in between. Format: the record has one more field, and is written once in each run.

**Test.** `TestOldCopiesDoNotResumeTheChainWhileAReadNodeHoldsMore` in `internal/node/validator`.
