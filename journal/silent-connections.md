# Leaving a connection that has gone silent

> Area: clients. A power loss closes no connection, and two Go clients kept theirs.

**The problem.** A host that loses power closes no connection. To a client it is a node that has nothing to say, for ever, even once
the node is back. [The API](../docs/api.md#events) tells clients to leave a silent node, but a killed process does close its connections,
so killing nodes does not test that. It showed in the audit's run on separate hosts at ad1cbfd: after a power loss on every node, the audit's
60 subscribers that stay at one node never subscribed again, while the 60 that roam all reached the end.

That was the fault of the audit's recorder, and f088edf mended it without changing the rule that had failed. It raised the same question
about every other client.

**The test** (0823626). `rpctest.Cord` stands between a client and a node, and can make the present connections carry nothing ever again, not even
their end. Later ones work. The Go client, the load generator, a read node's link and the TypeScript client each got a test of silence.
Two of the four needed a fix, both in Go.

| | what it did | what it does |
|---|---|---|
| the Go client | Its patience, 1.5 s by default, was a timeout inside the caller's context. If every caller gave up sooner, it never ran out, and the dead connection was kept. | Each call starts a timer that only the reply or the connection's end stops. It closes the connection even if the caller has gone. |
| the load generator | After 5 s without an answer it replaced only its first connection to that validator, the one that it probes. The others stayed dead. | It replaces them all. |

**What is not known.** The silence in these tests is made on one machine. The run on separate hosts was not repeated for these fixes.

**A host that stays silent.** Both libraries moved to the next node only when a waiting caller saw the failure. If every caller's deadline was shorter than the
patience for a dial, each one dialled the same dead host again. Now a failed dial itself changes the preferred node. Each library has a test that fails without that.
