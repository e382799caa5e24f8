# A path whose MTU shrinks can hold sub-blocks until they are dropped

> Area: load.

This is [a known issue](../../docs/known-issues.md#load), and this entry records a cure that was undone, and a later one that has made it rarer.

**Found by** an independent test of the fixes to the transport: `history/shrinking-mtu-drops-accepted`, which shows it only by chance.

**How it shows.** On links that lose one packet in 100, datagrams over 1,280 bytes begin to be lost. Accepted payments are sometimes dropped, although TCP works.

**Cause.** A sub-block takes TCP only if the path already counts as faulty when it is sent. The [probes](small-mtu-now-halts-chain.md) rest for 2 s after a path has passed, which a lossy one has always just done.
Meanwhile the large packets are sent again and again, and hold up those behind them.

**What was tried.** When a packet was lost a second time with under 30 ms of queueing, the sub-blocks that waited for the path took TCP as well. Over four shrinkings the p99 of 'paid' fell from 294 to 504 ms to 246 to 305.

An independent test of that change found that a short queue which overflows looks the same: `epochs/short-queues-drop-accepted-since-diverting`. The second copies went into the full link.
On steady uplinks of 1.1 Mbit/s, three of six runs dropped payments, against none of four before, and a fifth less was paid. Diverting only if no packet as large had arrived between the two losses still dropped 27 in one run.
That needs no fault at all, so the change was undone. Such links still drop payments without it, as they did before.
In six runs side by side on a busy machine, c6bd9ba dropped some twice (65 and 105) and ca81883 once (45). They paid 34,600 and 36,600 on average.

**The later fix** diverts nothing by itself, and only gets the probes' verdict sooner. A message that loses a second packet ends the path's rest, and a lost probe is followed by the next at once. Neither happens within a second of a queue.
In 48 simulated seeds of the script's fault, none had a drop, against 3. Five had refusals, against 11. That is too few to call it cured.
In a model of the short queues, 6 of 48 seeds had a late verdict against 8, and one a drop against none. [The scorecard](statuses-flood-thin-links.md) was compared for three changes together.

**Tests.** `TestAPathThatHasJustPassedIsFoundFaultyWithinAFewRoundTrips` in `internal/transport/datagram`. Both scripts are expected to fail, by chance.
