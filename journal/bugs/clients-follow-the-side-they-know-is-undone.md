# Clients that had verified a restart went on following the side that it ended

> Area: finality.

**Found by** an independent test of the clients: `clients/clients-follow-the-side-they-know-is-undone`.

**How it showed.** The removed validators woke unaware of a forced restart. The index cleared its conflict, followed them, and sent a final webhook for money that the real chain never had.

**Cause.** Nothing compared a node's epoch with the restarts that the client had verified. Events and plain answers have no proofs.

**Fix.** Both clients count a node as stale if it is beyond the base of a restart whose epoch it has not reached. A subscription takes no event from it.

**Cost.** One more call for a node's status, on each connection that is older than a restart.

**Test.** `TestAClientDoesNotBelieveTheSideThatARestartHasEnded`, and its twin in the SDK's `follow.test.ts`.
