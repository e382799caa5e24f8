# A silent node stalled a corrected payout

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** With the last of three nodes silent, adding a row to 1,500 pruned ones took many minutes in place of 2 s.

**Cause.** Every node was asked for each earlier row's receipt, so each row waited for the silent one.

**Fix.** After the first pruned row, two nodes confirm the rest in batches. A node that fails is asked last for the following batches.

**Cost.** Those rows rest on two nodes even if some still have receipts. A silent node that is listed between a pruned one and an archive still slows each row.

**Test.** `TestASilentNodeIsNotAwaitedForEachPrunedRow`, and its like in the SDK.
