# A successor refused the epoch that the manual prescribed

> Area: halts.

**Found by** an independent test of recovery.

**How it showed.** After a reboot, the operators named the epoch of their last change, which was the parent's. `resume` called the disks old.

**Cause.** A successor counts from 0, and nothing said so.

**Fix.** The successor's act says which epoch it begins, like every act that begins one. The manual and the refusal say to count only that chain's acts.

**Cost.** None that is known. It was not timed.

**Test.** `TestAKeySignsOneSuccessorOfAChain`.
