# One node made a payout call paid rows declined

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A node passed each row on, and changed its receipt to `payee_frozen`. The results said so, which invites paying in another way.

**Cause.** Rows are pursued without proofs, and the one proof at the end covered only paid rows. A run that failed skipped even that.

**Fix.** Each decline is proven. A run that fails still proves its paid rows, or calls them undecided. A payout is refused as closed or changed only on a proof, or on the word of two nodes.

**Cost.** A proof for each declined row. An interrupted run reports as `undecided` the rows that it had no time to prove. The next run finds them.

**Test.** `TestOneNodeCannotCallAPaidRowDeclined`, `TestAPayoutThatIsCutOffCallsNoRowPaidOnANodesWord` and `TestOneNodeCannotMakeAPayoutLookChanged`. The SDK has the like of the last two.
