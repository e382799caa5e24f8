# The audit's recorder was slow to give up a dead connection

> Area: tests.

**Found by** `TestASilentStreamIsAFindingOnlyIfItsNodeStayedInReach`, which failed twice on a busy machine.

**How it showed.** After a loss of power, streams "stopped" some seconds before the end of the run.

**Cause.** The fault was the recorder's. A subscriber leaves when its own ping has failed and the link for calls has died too. If that link's ping failed a moment later, the subscriber first sent another, and so returned after 21 s and not 11. That left it 4 s to read all that it had missed.

**Fix.** After a failed ping it allows the other link two seconds. The test and its rule are unchanged.

**Cost.** In the ordinary case a subscriber returns 2 s later. An independent review found the audit as strict as before.

**Test.** That test. Its subscribers now return after 13 s.
