# One large event stopped a subscriber for good

> Area: clients.

**Found by** an independent test of the clients: `clients/follow-hops-for-ever-at-a-large-event` and `clients/one-burst-blinds-a-shop-for-good`.

**How it showed.** A stranger sent a shop some thousand declined payments at once. A subscriber with two nodes then hopped between them for ever, and looked online. On a slower link, one with a single node timed out for ever.

**Cause.** Silence was the time since the last whole message. An event that took longer to arrive than the client would wait was thrown away, and the next connection began it afresh.

**Fix.** Bytes of a message that is slow to arrive now count as a sign of life, for subscriptions and for calls. The loop gets a stale heartbeat meanwhile, and a move [waits for the event's end](subscriber-stays-behind-a-congested-node.md).
A browser hides those bytes, so each visit that ends in silence without a step forward also doubles the waits, and each step halves them.
A subscriber returns to its first node only after the present one has brought something. A socket's write patience applies to each 256 KiB, and no longer to a whole message.

**Cost.** After visits that brought nothing, a subscriber is slower to leave the next silent node. In a browser a large event is fetched several times before the wait fits it, and a large answer to a call can still time out.

**Test.** The four cases on large events in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
