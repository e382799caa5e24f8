# A payout believed a node that withheld every proof

> Area: clients.

**Found by** an independent test of seals and proofs.

**How it showed.** One node dropped the rows and invented their record. The command said that all were paid, and exited with 0.

**Cause.** A row's proof was skipped unless the node's status said `limited`, and the last proof if it said `forbidden`. The node chose both.

**Fix.** After `forbidden`, each row that came without a proof is proven. That alone let a node call rows paid and pruned, so those take a second node's record. If proving fails, such rows are undecided.

**Cost.** On a private network a repeated payout makes a call for each earlier row. Once those are pruned, it needs two of the client's nodes. A client with one node still takes its word for them.

**Test.** `client/payout_proof_test.go`, and the SDK's `payout.test.ts`.
