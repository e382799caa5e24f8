# The draft of a waiver counted only the first node's votes

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** With a read node first in `--node`, `act draft waiver` said that 0 of 7 had handed over, although 4 had.

**Cause.** It asked only that node, which has no votes of an incomplete handover.

**Fix.** It asks all nodes, and merges the votes that verify. A refusal says to name the validators.
At first it merged only incomplete handovers. A read node that lacked a complete one then hid the next, as another independent test showed.

**Cost.** The draft waits for nodes that do not answer, up to their timeout.

**Test.** `TestAWaiverCountsTheVotesThatAnyNodeHas`.
