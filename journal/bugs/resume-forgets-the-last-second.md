# `resume` undid a payment of the last second before an outage

> Area: finality.

**Found by** an independent test of recovery.

**How it showed.** Two of three validators finalized a payment and then got backups. `resume` went on from the third, although every `record-dir` was intact.

**Cause.** The record lagged by a second, and was compared only with the longest log.

**Fix.** A disk that lacks its own recorded lock counts as lost, as an empty one does (`chainlog.Trust.Lost`). The record names only synced locks, so a loss of power cannot make a sound disk look old. It is written at each lock and at a stop. Noting an upper bound was rejected: after a loss of power it cannot tell sound disks from copies.

**Cost.** A majority on backups needs a successor, even if the rest happen to hold everything. Snapshots from the last second before a loss of power can still pass.

**Test.** `TestAMajorityOfOldCopiesIsNotResumedFromALogThatReachesTheirRecords`.
