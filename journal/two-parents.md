# Two parents, and a read node that knows its own slowness

> Area: clients. A read node takes its stream from the first of two near parents, and tells its own slowness from theirs.

**Problem.** On shared hosts, a read node that lost 54% of its time fell 10 s behind, and asked for an upstream 16 times. A parent that stalled delayed all below it, until a timer began a race.

## Why it blamed its upstreams

A read node on one core, stopped for 88% of the time at 15,000 retail payments a second, did the same on one machine: six moves in 20 s, for "late", "too slow" and "has had its turn".
At 75 and 82% it stayed current, and kept its shops, whose p99 was 228 and 279 ms. At 88% they left, and it was 175. So a node that is nearly good enough does the most harm.
The run on hosts left no trace, and its node had capacity to spare, which this one has not. So these causes come from the reproduction and the code:

- A link's goroutine decoded, and statuses waited behind partial blocks. A backlog therefore looked like a silent upstream beside prompt standbys. Only one partial block, for 250 ms, was excused.
- Each move threw away what had been decoded, and each race decoded everything twice.

Now a link is read at once into an inbox of bytes, and a partial block counts as delivered when it is there. The same run had no such move, and the node said that it was slow after a second.

## Which second path

These are from the model in `internal/protocol/tree`, with three seeds: the p99 in ms from a proposal until read nodes show it, and the copies that each receives.
In *stalls*, every validator loses half of its time, and none says so. In *freezes*, one parent stops for a second in every five, and the figure is the longest wait. Those have ten read nodes.

| design | stalls, 40 validators | stalls, 5 | freezes, 40 | freezes, 5 | 400 busy read nodes | copies when calm; in stalls |
|---|---|---|---|---|---|---|
| one parent, and a race after 30 ms | 134 / 153 / 131 | 164 / 156 / 154 | 88 / 162 / 167 | 219 / 153 / 239 | 332 / 356 / 337 | 1.0; 1.1 |
| the inbox, and others only announce, and are asked after 5 ms | 89 / 92 / 93 | 111 / 108 / 107 | 98 / 106 / 101 | 154 / 1,006 / 129 | 282 / 284 / 283 | 1.0 to 1.2; 1.5 |
| a second pushes, from anywhere; a third is asked after 30 ms | 108 / 114 / 124 | 125 / 128 / 127 | 81 / 91 / 86 | 102 / 122 / 120 | 279 / 281 / 290 | 2.0; 1.6 |
| the same, after 10 ms | 90 / 99 / 96 | 111 / 115 / 113 | 81 / 85 / 87 | 117 / 87 / 98 | 273 / 287 / 282 | 2.0; 1.7 |
| **a second pushes within the region; others are asked after 20 ms** | 95 / 104 / 109 | 124 / 126 / 123 | 82 / 124 / 165 | 145 / 129 / 141 | 280 / 283 / 283 | 1.6 to 1.8; 1.4 |

I had expected pushing to win clearly. It does not: most of the gain is from the inbox, and from asking sooner, which the inbox makes safe. Pushing bounds the worst wait, and needs no guess.
Announcing is cheaper in bytes and as good at the p99. But with a margin of 5 to 15 ms a calm tree of 150 never came to rest in some seeds, even with two parents. The commit "tree: try a second parent that only announces" has that design, and the next removes it.
Waits of a second also showed in later variants. The one that was traced had a region whose two read nodes knew only each other and the frozen validator.

**Cost.** A second parent doubles the bytes into a node, and out of the nodes above it. Its copy is not decoded. With three validators and three read nodes at 10,000 retail payments a second, on a busy machine,
a read node used 13.0 and 12.4 µs a payment with one parent, and 13.0 and 12.4 with the inbox and seconds. That was before receipts were streamed during the beat.

## A second across the distance lost

With a far second, a region whose link shrank did worse. Ten validators carry 6,000 a second, and one region's link falls to 5 Mbit/s for 7 s. This is the mean over 16 simulated seeds of the sum of the twelve seconds' p99:

| one parent | a far second | and sparing dials, and one node asks for the region | and only near seconds | and 20 ms |
|---|---|---|---|---|
| 12.3 s | 16.1 | 12.1 | 11.5 | 12.1 |

Single seeds range from 1 to 8 s in their worst second, so only the first difference is clear. The region was still slow after 6 s in 7 of the 16 seeds, against 4 with one parent and 8 with a far second. In the seed that was traced, the run with the extra stream had a slower failover from the region's proposer.
Leaving the asking to a near second too, and not only to a near upstream, came last: the worst seconds of 8 seeds then averaged 3.2 s, against 3.4. It was found by tracing the seed of a test that failed.
Dialling sparingly before a near read node was known made it worse: the region's two nodes never met, and both crossed the link.

## What else went wrong

- Seconds first took ordinary places. Among ten read nodes the first took two validators each, and the p99 rose from 95 to 108 ms. Hence the spare places, which yield.
- Changing roles whenever the second was 30 ms ahead made paths follow the proposer around the map. It now takes a whole beat.
- Measuring the upstream's lateness against the second's arrivals, and replacing a second for any clear gain, both kept the tree moving.

Gone are the race and its length, the damping of forced moves, and the patience, forgiveness and wait by depth for an upstream without word. The timer for lateness stays, for nodes with one parent. The rules for thin links and hostile neighbours stay too.

## Still open

- A region without validators keeps two streams for at least 8 s in 5 of 30 seeds of its test, against 4 of 20 before.
- Each hop still decodes before it passes on. The 400 read nodes are under 300 ms in the model, but not by much, and were not run on real processes.
- No wait was measured on a quiet machine.
