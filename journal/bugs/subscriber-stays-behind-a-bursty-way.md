# A subscriber stayed with a slow node whose events came in bursts

> Area: clients.

**Found by** an independent test of the clients: `clients/subscriber-stays-behind-a-bursty-way`.

**How it showed.** The way to its first node carried three events every 330 ms, and its second node was 200 ms away. Both clients fell ever further behind, and did not say so.

**Cause.** A gap of over 220 ms is a silence, so [the sum of lost time](subscriber-stays-behind-a-mildly-congested-node.md) leaves most of it out. The silence made the client ask the other node, but the answer came after the next burst, and was then ignored.

**Fix.** An answer counts for 3 s after any question that slowness or silence has caused. So no pattern is left between the two: a gap is either short, and adds to the sum, or long, and causes a question whose answer counts.

**Cost.** A subscriber that is reading a backlog may move, and be told that it is behind, after one short silence.

**Test.** Two cases on bursts in [`histories.txt`](../../internal/lab/retrytest/histories.txt), for both clients.
