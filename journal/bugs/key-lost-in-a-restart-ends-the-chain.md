# A key that is lost during a restart ends the chain

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** A restart kept four validators of five. One was lost with its key before the first block. Both `resume` and a second restart were refused. No payment was lost.

**Cause.** The restart's epoch needs every validator that kept its key, and no restart can follow an epoch without a block.

**Not fixed, and no fix was built.** A second restart from the same base would have to show that the first never began, and [a backup shows that wrongly](../limits-of-recovery.md#most-disks-of-a-restart-or-beside-newcomers-are-lost).

**Cost.** None.

**Test.** `TestKnownIssueARestartIsStrandedIfAKeptKeyIsLostBeforeItsFirstBlock`.
