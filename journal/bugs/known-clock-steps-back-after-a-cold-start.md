# Chain time stepped back after a cold start

**Found by** the simulator, in one of 600 fresh seeds of `storm-changes`.

**How it showed.** The leader of a cold start began its clock, was cut off, and locked nothing. The other two wall clocks jumped ahead by 1.4 s, and those validators began the chain at that time.
When the first returned while one of them was cut off, the other stepped back by 1.4 s.

**Cause.** A running clock follows the median of the running clocks that it hears, and takes the earlier of two. It cannot tell that one of them never led to a lock.

**Not fixed, and no fix was tried.** A clock never goes behind the floor that its blocks set, so no expired purchase becomes valid again.

**Cost.** None.

**Test.** `TestKnownIssueAClockStepsBackToThatOfAFailedColdStart` is expected to fail.
