# An index went on saying 'paid' after its nodes had halted on a fork

> Area: index.

**Found by** an independent test of forks.

**How it showed.** The sides of a fork met, and every node halted. The index still called a request of its own side paid and final, and the operators then kept the other side.

**Cause.** It found a conflict only when a node of the other side contradicted its cursor. A halted node of its own side counted as merely stale.

**Fix.** The index already asks each node for its status. One that has halted on a fork now begins a conflict, which no other node ends meanwhile.

**Cost.** One of the index's own nodes can stop its answers by lying about that, until the operator takes it off the list.

**Test.** `TestAnIndexAnswersNothingAboutMoneyWhileOneOfItsNodesHasHaltedOnAFork`.
