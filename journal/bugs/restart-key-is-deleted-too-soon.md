# The submitter's key was deleted before a restart was safe

> Area: halts.

**Found by** an independent test of recovery.

**How it showed.** Only the removed validator took the proof. `act submit` exited with 0, so the documented line deleted the key.

**Cause.** Any one node counted as success.

**Fix.** It exits with 5 until a majority of the restart's validators hold the proof, or its epoch has locked a block.

**Cost.** One more call to each node.

**Test.** `TestARestartIsSafeOnlyOnceAMajorityOfItsValidatorsHoldIt`.
