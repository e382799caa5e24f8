# The manual's cure for chain time that is ahead changed nothing

> Area: halts.

**Found by** an independent test of the operator's procedures.

**How it showed.** Chain time was 40 s ahead, and all validators were stopped for 50 s. Afterwards it was as far ahead as before.

**Cause.** The manual lacked a step. The marker carries chain time through a stop of up to 15 minutes, so that no restart depends on the wall clocks.

**Fix.** The procedure also retires the disks, and resumes the chain.

**Cost.** None.

**Test.** `TestChainTimeStandsStillInAStopOnlyIfTheDiskIsRetired`.
