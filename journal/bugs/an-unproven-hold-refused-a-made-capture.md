# An unproven hold refused a capture that was made

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** A node withheld a hold's proof, as a private one does, and showed a closed hold as open with little left. The repeat of the capture that had closed it was refused as too large.

**Cause.** The client asked only whether the ledger would accept a wrong capture. A refusal never reaches the ledger.

**Fix.** A refusal that rests on a node's word stands only if the index shows the same open hold, without this capture. Otherwise the next node is asked, and at last the call is undecided.

**Cost.** At private nodes that have pruned a hold's receipts, a capture that is really too large is undecided unless an index is named.

**Tests.** `TestANodesWordAboutAHoldRefusesACaptureOnlyIfTheIndexAgrees`, and its like in `capture.test.ts`.
