# One node hid paid rows from a dry run

> Area: clients.

**Found by** an independent reading of the clients' fixes.

**How it showed.** One node of three left out a payout's state. A dry run then called every row unpaid, even if the payout had changed or closed. That invites paying the rows in another way.

**Cause.** Paid rows and refusals were confirmed, but absence was one node's word. A real run is corrected by the ledger, and a dry run sends nothing.

**Fix.** A dry run with unpaid rows asks whether the state counts more paid rows than it has found, until two nodes agree. If so, it confirms the state and the rows, as it does before a refusal.
The nodes need not give the same count, since another run may be paying.

**Cost.** Two more calls in such a dry run, after a wait for finality. It fails if the client has several nodes and reaches only one. Real runs are unchanged.

**Test.** `TestOneNodeCannotHidePaidRowsFromADryRun`, and its like in the SDK.
