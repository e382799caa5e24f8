# A subscriber stayed with a node whose events were all a little late

> Area: clients.

**Found by** an independent test of the clients: `clients/subscriber-stays-behind-a-mildly-congested-node`.

**How it showed.** The way to its first node carried two thirds of what the events needed. After 40 s both clients were over 10 s behind, had not moved, and had not said so.

**Cause.** [Only a gap of 220 ms](subscriber-stays-behind-a-congested-node.md) made a subscriber ask other nodes. Events that came every 101 to 219 ms never did.

**Fix.** The lookout adds up the time that late events lose, and asks the other nodes at each second of it. If one is five partial blocks ahead, it moves or warns as it does for a slow event.
A quiet subscription still does not compare nodes.

**Cost.** A question to up to three nodes for each second lost, also where the chain or the loop is what is slow.

**Test.** The two cases on late events in [`histories.txt`](../../internal/lab/retrytest/histories.txt), which both clients are tested against.
