# Chain time stepped back after a cold start

> Area: finality.

**Found by** the simulator, in one of 600 fresh seeds of `storm-changes`, and three of 1,500 of `storm-growth-clocks`.

**How it showed.** The leader of a cold start began its clock, was cut off, and locked nothing. The other two wall clocks jumped ahead by 1.4 s, and those validators began the chain at that time.
When the first returned while one of them was cut off, the other stepped back by 1.4 s.

In the other seeds, a founder with a wrong clock had begun a second chain. It was emptied, but its marker kept that time. Its peers stepped back by up to 10 s, and in two seeds a validator then called itself current with a verdict overdue.

**Cause.** A running clock follows the median of the running clocks that it hears, and takes the earlier of two. It cannot tell that one of them never led to a lock.

**Fix.** A validator on an empty disk takes no time from its marker.

After a failed cold start, a time [counts as untried](../anchors.md#the-jump-of-chain-time) until it has led to a lock. If the later of two clocks simply won, one wrong clock could set the time ahead for good.

**Cost.** None.

**Test.** `TestAnEmptiedValidatorBringsNoTimeFromItsMarker` and `TestNoClockStepsBackToThatOfAFailedColdStart`.
