# The load's own delay

> Area: testing. How a report tells a slow host of load from a slow chain, and what that showed on shared hosts.

**Problem.** On 60 shared hosts the slowest 1% of purchases lost 364 ms between the read node and the shop, and 111 before they were accepted. The two worst sites each had a slow read node and a slow host of load, and nothing said which was to blame.

## Options

| | |
|---|---|
| Leave out the hosts of load that lost much | It drops a site's worst read node along with them, and the threshold is arbitrary. |
| Subtract the stalls that a ticker in the load sees | One stolen core stops one connection's reader, and the ticker may be on another. |
| Go by when the node wrote the event | It needs two clocks, and calls the whole network the load's. |
| **Note when bytes pass between the load and its own kernel** | One clock, every purchase, and no guess. |

Neither of the first three was built. Sends are timed when their write begins, and replies by `SO_TIMESTAMPNS`. A wait behind an earlier write does not count as the load's, since a node that reads slowly can cause it.
The method takes off too little: a slow host also delays its kernel and any tunnel, a read carries the stamp of its last bytes, and a wallet that reads late hedges. So the headline stays the wait from the scheduled send, and this stands beside it.

## What it showed

With 35% stolen from each of the load's threads and nothing from the nodes, the p99 was 148 to 155 ms, and without the load's delay 131 to 135. On 62 to 71 shared hosts, one run each:

| p99, ms | 'paid' | less the load's delay | sent late | read late |
|---|---|---|---|---|
| retail at 100,000 a second | 376 | 372 | 10 | 9 |
| the ramp to 200,000, with 20 hosts of load | 463 | 454 | 19 | 19 |
| 25,000 a second and 200 read nodes | 312 | 283 | 38 | 15 |

**The guess that the tail was largely the load's was wrong,** at least in these runs. In the first, the four hosts of the worst site lost 4 to 28% of their time, and all had 360 to 461 ms. Its two read nodes lost 58 and 25%.

**The trace then misled us once.** It put 183 ms of the slowest 1% between a read node's queue and the shop's kernel, and 280 to 450 ms at nodes that were healthy, which looked like TCP's retransmission timeout.
But one of those nodes served a site whose own p99 was 204 ms, so the late purchases were another site's. Their shop had waited at a slow node and then moved, and the step began when the *new* node had queued the event.
That time is now a step of its own, blamed on the node that the shop left. With read nodes paused for 600 ms on one machine it was the commonest cause of a late purchase. Each host also counts its TCP timeouts.
Loss was not reproduced, since this kernel has no `netem`.

A node that leaps over partial blocks, by a snapshot or a long catch-up, used to vanish from the table of phases. It now counts as late for each.

## The load under stolen cores

Every reply and event took the history's lock, which was also held for the disk, and every purchase took the tally's four times. Now the history is a list without a lock that is written in the background, and the tally has spare parts.
A batch also allocated room for all of the schedule's rows, of which a host sends a tenth: 46% of the bytes that a sixth of a load allocated.

Alternating runs on a quiet 32-core machine, with retail at 25,000 a second from eight cores, whose threads each lost 35% in stops of about 15 ms:

| p99, ms | before | after |
|---|---|---|
| 'paid' | 154 / 153 / 155 | 154 / 148 / 152 |
| sent late | 32 / 27 / 32 | 30 / 26 / 27 |
| read late | 24 / 32 / 24 | 28 / 26 / 28 |

**That is no gain beyond the noise.** What is left is about one long stop of the thread that has the work, which is the limit without sending or reading everything twice. The changes stay for longer stops and slow disks, which tests stage, and which were not timed.
The profile is flat: about a quarter reads and decodes, a fifth sends, an eighth is the scheduler, and a tenth fetches proofs. On real hosts the kernel's share is larger than the load's, 10% of the cores against 6.

## Proofs

A shipped wallet has the Go client itself prove each decline and expiry, so the load has no second copy of that logic, and gets each saving of the client's. That is 5.5% of retail purchases: 218,127 at 100,000 a second, all proven, with a p99 of 113 ms.
A validator then used 22.4 µs a payment, against 22.1 in an earlier run without proofs, but other changes lay between the two. Paid purchases still fetch none. `scripts/client-capacity` measures what that hides.
