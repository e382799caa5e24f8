# A half-upgraded chain resumed from less than was locked

> Area: finality.

**Found by** an independent test of upgrades.

**How it showed.** With one validator upgraded and two on backups, the chain resumed by itself without a final payment.

**Cause.** 0.1.0 tells its peers that a known copy is empty. This release said so only in a report, which 0.1.0 does not get.

**Fix.** A known copy is now [lost in every status](resume-forgets-the-last-second.md).

**Cost.** None beyond that.

**Test.** `TestAMajorityOfOldCopiesIsNotResumedFromALogThatReachesTheirRecords` stages the cause, without a peer of 0.1.0.
