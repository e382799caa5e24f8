# Snapshots that the records proved old resumed the chain past a read node

> Area: finality.

**Found by** an independent test of the fixes to hand-backs: `epochs/snapshots-of-an-earlier-epoch-resume-past-a-read-node`. [One of those](no-handback-if-all-disks-are-lost-after-a-change.md) had brought it in.

**How it showed.** All disks were replaced with snapshots from before a change of validators. One read node linked at once, and another, with one more final payment, after 4 s. The chain had resumed without that payment, and halted on the fork.

**Cause.** A disk was taken for an old copy only if its record named another process. A snapshot from the last run names the same, even when the record has just shown that it lacks an epoch.

**Fix.** A disk that was ever behind its record's epoch is a copy too, and waits for the read nodes.

**Cost.** Such a chain resumes up to 6 s later.

**Test.** `TestASnapshotFromAnEarlierEpochWaitsForReadNodes` in `internal/node/validator`.
