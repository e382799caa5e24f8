# An index went on with the abandoned side, although it polled a node that had the restart

> Area: index.

**Found by** an independent test of the clients: `clients/index-ignores-a-restart-that-its-second-node-reports`.

**How it showed.** A forced restart removed validators that ran on unaware. An index whose first node was one of those called itself current, and sent a final webhook for money that the chosen chain never had.

**Cause.** It polled each node with a client of its own, so the client that followed the chain never heard of the restart. Any other subscriber also asked its other nodes only after a silence.

**Fix.** The index polls through the client that follows, with the new `Client.StatusOf`. In both libraries every subscription asks one of its other nodes every 5 s. The Go client now also calls the status of a node stale that a restart has left behind, as the SDK did.

**Cost.** A subscriber keeps a connection to each of its nodes, and makes one more call every 5 s. It learns of a restart within 5 s for each other node that it lists. A client that only pays or waits was [mended later](waiting-client-ignores-a-restart.md).

**Test.** `TestAnIndexLeavesAChainThatRunsOnOnceAnotherNodeHasARestart`, and a case in internal/lab/retrytest/histories.txt for both clients.
