# A key that is lost during a restart ends the chain

> Area: halts.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A restart kept four validators of five. One was lost with its key before the first block. Both `resume` and a second restart were refused. No payment was lost.

**Cause.** The restart's epoch needs every validator that kept its key, and no restart can follow an epoch without a block.

**Not fixed.** A second restart from the same base would have to show that the first never began, and [a backup shows that wrongly](../limits-of-recovery.md#most-disks-of-a-restart-or-beside-newcomers-are-lost).

**Attempt.** We let a majority of the restart's validators open its epoch, in place of all that kept their keys. That ended the halt in the test below.
But one test of lost disks then failed, because an order was asked for before all that run were in touch. And it gives up what makes the rule safe, that no leader arises before every opener has synced a fence.
Two of three could then lock blocks without the third, and one backup beside that third would open the epoch again. No test stages that, and we did not keep the rule.

The status no longer advises a second restart there. It says that the chain must go on in a successor.

**Cost.** None.

**Test.** None: [restarts were deleted](../deleting-restarts.md).
