# What each release costs the main job

> Area: speed. Each release timed against the one before it.

Fixes and new structure can slow a payment without anyone meaning to. So each release is timed against the one before it, alternately, on a machine that runs nothing else.

## d88e5826 against 248c536e

These are the runs of [Bursts and tills](performance-before-0.2.md#bursts-and-tills). Nobody had tuned on the bursty trace's settings or seed.

| | 248c536e | d88e5826 |
|---|---|---|
| smooth: paid p99, ms | 257 / 231 / 225 | 214 / 217 / 213 |
| bursty: paid p99, ms | 379 / 359 / 384 | 229 / 217 / 222 |
| smooth: a validator's µs a payment | 52.5 / 46.2 / 45.5 | 47.5 / 48.0 / 46.4 |
| bursty: a validator's | 46.7 / 44.6 / 44.7 | 47.0 / 45.6 / 46.3 |
| smooth: a read node's | 7.0 / 5.3 / 5.2 | 6.5 / 6.4 / 6.2 |
| bursty: a read node's | 5.3 / 5.2 / 5.1 | 6.1 / 6.0 / 6.1 |

The waits fell. A validator uses about 3% more processor time, and a read node about 17% more. Each commit ran its own load, and the newer
one makes 0.3% of its purchases whole sales, some by new clients. We did not separate their cost from that of postings and of the table of requests.

## What the fixes of bugs before 0.1.0 cost

Two commits against 4e16650, in turn, three runs each of `kestrel bench --accounts 3000000 --regions --duration 20s` on a 32-core AMD EPYC.
In the second sitting the host withheld processors, for 47 to 298 processor-seconds in each set of three loads, against 3 to 22 in the first. So compare only within a sitting.

| | | 4e16650 | 866324bc | 4e16650, second sitting | 11f883ed |
|---|---|---|---|---|---|
| 40 validators, 20 read nodes, 5,000/s | paid p99 | 198 / 189 / 195 | 197 / 194 / 193 | **459 / 336** / 212 | **434 / 411** / 212 |
| | final p99 | 582 / 577 / 582 | 584 / 579 / 579 | 779 / 659 / 586 | 725 / 731 / 589 |
| | a validator's µs a payment | 105 / 99 / 99 | 105 / 103 / 103 | 108 / 104 / 101 | 105 / 106 / 105 |
| 4 validators, 5 read nodes, 25,000/s | paid p99 | 198 / 193 / 194 | 226 / 251 / 209 | 208 / 209 / 203 | 265 / 288 / 258 |
| | final p99 | 584 / 582 / 582 | 589 / 591 / 589 | 596 / 598 / 591 | 606 / 608 / 586 |
| 40 validators, 5 read nodes, 56,000/s offered | final a second | 11,795 / 14,858 / 13,849 | 12,691 / 14,447 / 11,744 | 7,335 / 7,536 / 9,679 | 6,249 / 8,946 / 12,461 |
| | slowest verdict | **5,973** / 1,263 / 1,372 | 1,075 / 1,059 / 1,311 | **3,521 / 12,828 / 1,965** | **2,042 / 2,991** / 1,293 |
| | dropped | 0 / 0 / 0 | 0 / 0 / 0 | **1,125 / 168** / 0 | 0 / 0 / 0 |

Nothing else was dropped. Only the overload had refusals, apart from 22 in one run of 4e16650. The longer wait at 25,000 a second is probably the [lanes' windows](bugs/burst-accepted-and-dropped.md) opening at the start, but that was not traced.
