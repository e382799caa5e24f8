# The simulator found a planted bug only by luck

> Area: tests.

**Found by** `TestPlantedBugsInTheChangeOfEpochAreFound`, which failed after a change to elections.

**How it showed.** With the check of readiness taken out, none of 1,000 seeds of `storm-checked-changes` halted. The first that did was 1,008.

**Cause.** That bug shows when a change comes before the newcomer of the last one has caught up, in a run that loses no disk. Only 7 seeds of 2,500 drew that, and 15 before the change. So about one change to the protocol in twenty would fail the test.

**Fix.** The hunt has a kind of run of its own, `storm-hasty-changes`, with the same number of seeds and the same verdict. There 12 seeds of 1,000 show the planted bug, and none fails without it. The older kind is unchanged.

**Cost.** None. The nodes are unchanged.

**Test.** That test, and `TestPromisesHoldWhenChangesComeInHaste`.
