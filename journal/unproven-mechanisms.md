# One experiment for each unproven mechanism

> Area: consensus. One experiment for each mechanism of the transport that had none. Raw system calls, offload, TCP for near peers and read nodes' lower priority went.

**The problem.** An independent review listed the mechanisms of the transport and the read nodes that had never been measured alone. Some had landed in a bundle with
others, and some came from reasoning. Each got an experiment, and was deleted unless its gain was clearly beyond the noise and worth its lines. For processor time we asked for about 3%.

| mechanism | its gain | verdict |
|---|---|---|
| raw system calls on TCP | 1 to 2% of a read node's processor time | deleted |
| segmentation offload, and batched raw calls on UDP | none on hosts, 2 to 3% on loopback | deleted |
| a UDP socket for each peer | no packet dropped, against 27 to 77 in a run | kept |
| TCP for sub-blocks to near peers | about 2% of the processor time, and perhaps half of the false refusals on lossy links | deleted in d228e6a, and [brought back](#tcp-for-near-peers-came-back) |
| a lower priority for read nodes that catch up | within the noise, and they took a quarter longer | deleted |
| a second queue for sub-blocks on TCP | within the noise | deleted |
| remembering how the last messages were cut | 0.2% of a core at most | deleted |
| the transport's own round trips | nothing that the core's do not give | deleted |
| pooling the loss of all paths | a third as many messages lost when a loss begins | kept |
| three rules of the tree | small, or not shown | kept |

## The hosts

Ten validators ran on two-core virtual machines of their own, in two sites 40 ms apart, with 1,500-byte packets and CUBIC. The load was 6,250 purchases a second, so that each lane
carried 625 and its sub-blocks were as large as with 40 validators at 25,000. Each site had one four-core machine with 20 read nodes, which had one thread each at the first site and four at the second.
The program was 010fa04 with a switch for each variant, and the variants took turns. Each run started a new chain, and was measured for 12 s.

This is a quarter of the full size, and the machines' network is a tunnel in software. A real network card may gain more from offload.

## A validator's processor time

The figures are the mean of the ten validators, in thousandths of a core. No purchase was refused or dropped in the time measured.

| variant | each run | mean | p99 of 'paid', ms |
|---|---|---|---|
| as it was | 440, 413, 438, 438 | 432 | 217, 207, 215, 208 |
| every sub-block by datagram | 432, 445, 448, 441 | 442 | 216, 253, 215, 225 |
| and no raw calls on TCP | 444, 443, 426, 448 | 440 | 209, 217, 204, 211 |
| by datagram, without offload | 421, 430, 450, 439 | 435 | 218, 215, 206, 207 |
| by datagram, one ordinary call for each packet | 443, 433, 432, 454 | 440 | 218, 209, 209, 216 |
| the same, on one socket | 444, 425, 431, 457 | 439 | 210, 218, 205, 216 |
| *a second series:* as it was | 456, 429, 458 | 448 | 206, 223, 207 |
| by datagram, with ordinary calls on both UDP and TCP | 463, 455, 461 | 460 | 217, 213, 208 |

Runs of one variant differ by up to 7%. **With every sub-block by datagram, the deletions together probably cost a validator 2 to 3%.**

**TCP for near peers** had processor time as its reason. It also had a price: the review traced the slow seconds after 13 validators become slower to congestion windows that had grown on a short path.
Its 13 slowed validators had used 1.10 and 1.11 cores on datagrams alone, against 1.09 to 1.15. The runs here had no failures, so they say only what the deletion costs in calm.

**One socket** had a quarter of Linux's default buffer, since it had a quarter of the senders. The kernel dropped 64, 38, 27 and 77 of about 124,000 packets in those runs, and none in any other.
That is enough loss to switch parity on. The sockets cost about 80 lines, so they stay.

### TCP for near peers came back

In the simulator at full load, datagrams for all did cure most of '13 validators become slower'. The p99 of the worst second went from 1,267 / 532 / 371 ms to 352 to 434, and on the North American map no run of three refused anything, where all three had.

But a datagram has parity, which doubles a small sub-block, and nothing slows it down. On lossy links of little spare capacity, 6 runs of 300 refused a valid payment instead of 3. That is within the noise,
but one of them is a seed that the tests run, and its transcript shows links that are kept busy by that traffic. So we took the change back. That did not cure such refusals: another seed failed at once, and [their cause](taking-the-core-apart.md#a-proposers-own-link) lay elsewhere.
We left it out all the same, since it adds traffic that nothing slows down and costs processor time. It should be tried again once datagrams have congestion control.

## Side by side

A read node's processor time drifted by over half between runs, which hid everything. So we gave half of the nodes on one machine each variant in the same run, and swapped the halves for the next.
Each figure is the median without the mechanism over the median with it. The last three rows are from `kestrel bench` with ten validators, on a 32-core machine that was overloaded with other work.

| without | nodes | each run |
|---|---|---|
| raw calls on TCP | read nodes on hosts, one thread | 0.94, 1.03, 1.07, 0.98, 1.00, 1.02 |
| | read nodes on hosts, four threads | 1.03, 1.03, 1.01, 1.00, 0.99, 1.06 |
| | 40 read nodes on loopback, at 2,500 a second | 1.02, 1.05, 1.01, 1.02 |
| | validators in those runs | 1.03, 0.99, 0.98, 1.03 |
| offload and batched raw calls | validators on loopback, at 6,250 a second | 1.03, 1.02, 1.03, 1.02 |

Whole runs in turn on that machine were less favourable, and much noisier. In µs a payment:

| | a validator | one of two read nodes |
|---|---|---|
| as it was | 48.0 (starved, and refusing), 55.4, 77.2, 71.4 | 13.7, 13.4, 16.3, 15.5 |
| every sub-block by datagram | 58.5, 61.9, 58.4, 59.7 | 13.4, 14.9, 14.0, 13.0 |
| and ordinary calls on UDP | 62.6, 60.6, 62.3, 63.3 | 12.7, 13.2, 13.2, 13.2 |
| and on TCP | 62.2, 63.4, 69.3, 68.6 | 14.4, 13.7, 14.0, 14.3 |

The read nodes of the first three rows run the same code, which shows the noise.

**A wrong guess.** I expected raw calls to stay, because [Go's monitor thread had been a fifth of a read node's profile](read-node-cost.md). Perhaps the other five changes of that day removed most of the wake-ups.
The Go client used raw calls too, and we did not measure it without.

## A lower priority for catching up

At the end of each of those 30 runs, 10 of the 20 read nodes on each machine were wiped and started at once. Each checked a genesis of a million accounts and replayed 17 s of history, while the shops watched the other ten.
Half of the runs had the lower priority. The figures are the median of the runs, and their range.

| | with it | without |
|---|---|---|
| p99 of 'paid' in the worst second, ms | 278 (226 to 382) | 294 (248 to 412) |
| longest silence at a running read node, ms | 246 (156 to 424) | 265 (214 to 388) |
| the median wiped node is ready after, s: one thread | 3.1 (2.3 to 4.3) | 2.5 (1.7 to 3.4) |
| four threads | 5.3 (2.8 to over 8, twice) | 4.3 (3.3 to 7.3) |

It may buy the running nodes 20 ms, in a range of 200. [Earlier runs on one machine](racing-upstreams.md#why-catching-up-became-slower) had shown more, and also a read node that it starved for minutes.
We did not repeat `reader-burst` with its 300 read nodes on one machine, where the validators share the processors too.

## A second queue on TCP

Sub-blocks waited behind all other messages and expired after a second, and the kernel was kept to 16 KB of unsent data so that the queue stayed ours. That should matter most where UDP is blocked and links are too thin, so all these runs are without UDP.

| | with it | one plain queue |
|---|---|---|
| hosts, every validator cut to 6 Mbit/s: finalized a second | 1,974, 2,026, 2,069 | 2,029, 2,052, 2,070 |
| slowest verdict in the whole run, ms | 1,100, 1,155, 1,055 | 1,080, 1,051, 1,241 |
| accepted, then dropped | 0 | 0 |
| simulator, runs with any miss: `shrink`, of 100 | 44 | 53 |
| with a drop | 15 | 14 |
| `thin-uplinks` and `overload-uplink`, of 20 each | 5 and 0 | 3 and 0 |
| `4-links-shrink` at full load: p99 of the worst second, ms | 1,509, 300, 325, 292 | 849, 289, 318, 310 |
| needless refusals in those runs | 0, 0, 0, 0 | 19, 2, 0, 0 |

The simulator was that of acc1aac, before its TCP had HyStart and tail loss probes. The noise of `shrink` is about 18 of 100. Admission keeps the queue short before a priority has much to do, and a link that stalls is replaced after 1.5 s.

## Round trips, and pacing

The least round trip was estimated in four places. The transport's estimate, from echoes in datagrams and pings on TCP, chose between TCP and UDP, filled two metrics, and ordered the peers that are asked for old sub-blocks.
The first use went with the choice, and the others now take the core's figure from the heartbeats, which works with or without UDP.

The other estimates stay. The tree's is a by-product of the echoes that translate a neighbour's clock, and a stripe's is four lines, timed on the acknowledgements that it judges.

The three ways to pace history stay too, and we did not try to merge them. Only two are windows that shrink when a queue builds: a validator's feed, which runs in virtual time and must not give way while the chain stands still,
and a stripe's, which is 34 lines. The third, in `backfill`, limits processor time and not a link. One type for all would need an option for each difference.

## Smaller ones

- **Remembering how the last eight messages were cut.** Cutting 4,500 bytes afresh takes 0.16 µs, or 2.7 µs with parity, and 40,000 bytes take 2.4 and 21 µs. A validator sends about 800 sub-blocks a second.
- **Pooling the loss of all paths.** On the fake network of the package's tests, 39 paths began to lose 1% of their packets. Of the 3,900 messages in the next 5 s, 9, 12, 22, 9 and 17 were lost with the pool, and 35, 41, 44, 44 and 44 without.
- **Three rules of the tree,** each switched off in the tree's simulation, with eight seeds of each scenario:

| without | result |
|---|---|
| looking for a new place when the path has become slower | Up to 14% fewer dials. But the p99 of a path's cost after a partition rose from 50 to 58 ms, and one region's failure exceeded its limit of silence (305 ms against 290). |
| preferring standbys on other paths | Three runs exceeded their limits of silence, the worst with liars: 1,376 ms against 1,000. With the rule none did. |
| leaving an upstream that gains nothing on the chain | Almost every figure is the same, so the rule hardly ever acts there. It is meant for an upstream on a thin link, which that simulation lacks. **It is still unproven.** |

A source of history turns away all but two askers, which [by itself gained nothing](coming-back.md#many-from-few). It has not been measured since the feeds came in, and is also still unproven.
