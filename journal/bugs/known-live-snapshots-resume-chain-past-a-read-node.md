# Snapshots of running validators resumed the chain past a read node

> Area: finality.

**Found by** an independent test of the epochs: `epochs/known-live-snapshots-resume-chain-past-a-read-node`.

**How it showed.** Three disks of four were lost, and replaced with snapshots from the validators' last runs. The chain went on at once, without a final payment that a read node held, and halted on the fork.

**Cause.** Only a disk that the record showed to be [a copy](archive-copy-resumes-chain-past-a-read-node.md) waited for the read nodes. Such a snapshot cannot be told from the disk after a reboot.

**Fix.** Nothing needs to tell them apart. Every disk that is not proven now counts as empty until read nodes have had 6 s to link, and while one has proven a lock beyond the end of its log.
After a mere reboot most logs reach every lock, so a read node that withholds its blocks cannot keep the chain waiting.

**Cost.** Availability: when most validators reboot, or stop for over 15 s, the chain resumes 6 s later. Their status says why. Nothing changes while a majority is sure of its disks.

**Test.** `TestSnapshotsOfTheLastRunDoNotResumeTheChainPastAReadNode` in `internal/node/validator`.
