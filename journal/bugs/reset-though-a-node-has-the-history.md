# A subscription skipped payments that a node in reach still had

> Area: clients.

**Found by** an independent test of the clients: `clients/reset-though-a-node-has-the-history` and `leads-clients/pruned-ends-a-call-after-an-outage`.

**How it showed.** A shop listed a read node and an archive. After its own network had been down, it was told of a gap by the read node, and never asked the archive. A wait for a paid purchase ended as `pruned` in the same way.
The SDK needed no fault: a loop that was slow to read its backlog was moved to the read node.

**Cause.** One count of failures stood for "every node has said so", and the refused dials of an outage had filled it. The SDK also counted its own full queue as the node's failure.

**Fix.** `retry.Poll`, and its twin in the SDK, keeps what each node last said. A gap is reported, or a call ends as `pruned`, only when every node has itself said that it cannot help.
The gap is then the smallest that any node leaves. A stale node that has nothing after the cursor counts once it has stood still for ten seconds. After a full queue the SDK resumes at the same node.

**Cost.** Availability. If one node is out of reach and the others lack the history, a subscription stays stale, and a wait lasts until its context ends. Taking that node off the list ends the wait.
`ErrConflict` does not wait for such a node, since the nodes of an abandoned side may never return.

**Test.** The first eight cases in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against. Two older tests took a stopped node for one without the history. They now use nodes that answer.
