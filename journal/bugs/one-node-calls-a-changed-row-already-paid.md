# One node called a changed row already paid

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A payout was run again with one address corrected. A node invented a record for that row, and the run succeeded, although the payee never got anything.

**Cause.** The proof compared the number and the total of the paid rows, which another list can share. The count of rows found, which lets a list take over from another, was signed on the node's word too.

**Fix.** The payout's record proves the rows only if it names this run's list. Otherwise each row is proven by its receipt before anything is signed, or by two nodes if that is pruned. A plan counts only such rows as found.

**Cost.** A dry run, or a run with other rows or a P-256 key, fetches a proof for each row that was paid earlier. The ids of an unchanged list's rows were [confirmed later](one-node-invents-a-rows-id.md).

**Test.** `TestOneNodeCannotCallAChangedRowPaid`, and its like in the SDK.
