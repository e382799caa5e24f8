# "Most disks are lost" gave up blocks that a read node held, and ended in a fork

> Area: finality.

**Found by** an independent test of the operators' tools: `operator/disk-trust-then-fork-halt`.

**How it showed.** Every check of the runbook passed, and the chain resumed. A read node held later certificates, and within a second all validators had halted on a fork.

**Cause.** Only the validators' logs were compared. Nothing told the operators that a running node held what they were giving up.

**Fix.** A validator that waits asks each follower that announces a later lock for its certificate, and then for the blocks, which certify themselves. The other validators fetch them from it, so the chain goes on from all that any read node in reach holds.
It takes blocks only while a majority is in touch and no validator has more, from before the last two epochs [only if they lead there](no-handback-across-two-changes.md), and [with more care](no-handback-below-the-settled-seq.md) from below a settled fork. If the read node has pruned the blocks in between, `disk trust` is refused, [on every validator](trust-during-handback-loses-payments.md).

A first fix only refused, and on the follower's unsigned word. It missed read nodes that were linked to another validator, and let any stranger hold the order up. Now a claim counts only with its certificate.

One case cannot be fixed: `epochs/known-trust-while-a-read-node-is-down`. In one history the lost validators locked nothing more. In another they did, and the only copy is on a read node that is down.
The validators have the same disks and hear the same messages in both, and in the first the order must work.
Without an order the chain [no longer resumes](backups-resume-while-a-read-node-is-down.md) from known copies, and each validator says how far it had locked. That tells the operators what is at stake, but not whether any node still holds it.

**Cost.** Two messages in the relay's protocol. Blocks from a read node lack their signed payments. A read node hands back about 1 MB a second.

**Test.** `TestValidatorsTakeBackTheFinalBlocksThatOnlyAReadNodeHolds` and `TestADiskIsNotTrustedWhileAReadNodeHoldsMoreThanAnyValidator` in `internal/node/validator`, and `TestAFollowersLockCountsOnlyOnceItIsProven` in `internal/node/relay`.
