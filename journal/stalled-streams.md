# Streams that stalled every ten seconds

> Area: speed. BBR held busy streams up every ten seconds, so nodes ask for CUBIC.

**The problem.** On separate hosts, at 150,000 a second and more, a shop's stream now and then stood still for about 200 ms.
That was the largest part of [the slowest waits](the-slowest-percent.md#the-last-sitting).

**The cause.** We listed each event of that trace that took over 70 ms from a read node to a shop.
They did not match the collections, no process had paused, and the two hosts that we sampled had sent only 27 segments again.
But all but one came between 13.3 and 14.1 s or between 23.1 and 24.6 s, in four sites.

Those hosts prefer BBR. When it has seen no shorter round trip for ten seconds, it keeps only four packets in flight for 200 ms, to measure one.
A connection that is idle at that moment skips this, so only busy ones suffer.

We had suspected BBR before, and dropped the idea when a run with CUBIC was no better. In that run the load's hosts were overloaded, which hid the difference.

A plain TCP connection shows it without Kestrel. It carried one message every 100 ms for 42 s, through a delayed link without loss:

| link and message | | median, ms | over 50 ms later than that |
|---|---|---|---|
| 4 ms, 3 MB | BBR | 16 | 135 ms at 10.2 s |
| | CUBIC | 11 | none |
| 20 ms, 700 KB | BBR | 18 | 161 ms at 13.8 s, and 151 at 32.1 s |
| | CUBIC | 14 | none |

**The choice.** A node asks for CUBIC on each socket that would have BBR. A stock Linux host has CUBIC anyway, and the stream's [defence against loss](lossy-stream.md) was designed for it.
In [the runs with loss](networks-before-0.2.md) it was never the slower. A host may refuse that to an ordinary user, so the manual names the sysctl.

We did not try starting BBR afresh every few seconds, which would rely on its internals. What clients send is still paced as their own hosts prefer.
