# Where the slowest 1% of payments wait

> Area: speed. At high rates payments waited for fresh memory and for handovers. Nodes can reserve their heap, and a successor asks for votes while it syncs.

## The question

On 40 eight-core hosts the p99 of 'paid' was 304 ms at 100,000 a second and 2,416 at 250,000, while the validators had cores to spare.
One machine runs out of processors at 100,000, and so cannot show what the steps wait for beyond that. At which step do the slowest payments wait, and how much of that is fresh memory or garbage collection?
Ten validators in five regions do the same work for each payment as forty, so we trace those.

The second question is what the cures gain there, the reserve by itself too, and what a step, an overload and a flood then cost.

## How it was traced

A temporary build logged the time of 18 steps for one payment in 1,024, from its scheduled send to its shop, with each process's page faults and collections.
Ten eight-core validators (Zen 5) ran in five regions with 9,000-byte packets, 3 million accounts, four-core read nodes and the shipped clients. Every figure is from a single run.
The virtual machines shared physical hosts: `top` showed 11% of a validator's time stolen at 200,000 a second, and 20% at 250,000.

## What the traces showed

| wait | evidence | what we did |
|---|---|---|
| Fresh memory | While the load rose, a validator took 20,000 to 30,000 page faults a second. Touching 3.5 GB took 15 s of system time, or 16 µs a page. A read node needed 15 ms for its quick partial blocks, and over 100 for slow ones of the same size. | `reserve-memory` |
| The shops' JSON | At 200,000 a second it was half of the median wait, and all of the worst. | Compact events, which were built meanwhile |
| The handover | At 200,000 the successor was elected 137 ms after the closing beat, at the median. It has 100. | It asks for votes while it syncs |
| Small packets | Validators sent frames in 1,128-byte segments. Any end of a stream had ruled jumbo frames out for ten minutes, and read nodes change upstream in their first seconds. | Only a stall on an unproven path does |
| The load itself | Each host kept 2 GB for the other hosts' rows, and counted those as signed ahead. So it began signing at 21 s, just as the rate rose to 250,000. | It keeps and counts its own |

## What they gained

| p99 of 'paid', ms | 100,000 | 200,000 | 250,000 | elected at 200,000, ms | a validator's µs a payment | check |
|---|---|---|---|---|---|---|
| before, by the samples, with smaller hosts of load | 2,223 | 16,166 | 9,211 | 137 | | not run |
| all but the reserve | 364 | 1,214 | 3,341 | 110 | 17.6 | passed |
| with a reserve of 3 GiB | 228 | 363 | 2,051 | 89 | 16.1 | 213 verdicts up to 41 ms late |
| the same, with CUBIC in place of BBR | 257 | 450 | 3,874 | 94 | 16.1 | 1,135 up to 50 ms late |

In all four the load still signed during the last column. The first three ran on different hosts, so only the page faults compare cleanly: at 100,000 a validator's fell from 20,125 a second to 296.

On one Zen 3 machine, 4 validators with `--regions` at 100,000 a second ran in turn before and after these changes. Both had compact events.

| | before | after |
|---|---|---|
| p99 of 'paid', ms | 12,259 / never / 261 | 23,249 / 203 / 212 |
| seconds for which the machine's processors waited for their host's | 21 / 81 / 0.9 | 147 / 0.2 / 0.5 |
| a validator's µs a payment | 36 / 31 / 35 | 34 / 29 / 30 |

The first three runs lost their processors to neighbours, and failed their checks with 457,000 to 837,000 violations, whose kind was not kept.
A local run that collapsed alike had only late verdicts: once the load's shops were behind, its own sweeps kept them from their locks. That has been mended since.

## The reserve

Go returns free memory by the size of the heap at its last collection, and collects every two minutes even when idle. So a ballast that is freed, or a high `GOGC`, would not last until the rush.
`GOMEMLIMIT` with `GOGC=off` gives back the last 5% in every cycle. These were ruled out by reading the runtime, and not by trial.
The reserve turns Go's pacing off, fills the heap once in the background, and collects when four fifths are in use. It also asks for huge pages, whose slow first touch had [ruled them out](pipeline.md#what-failed-or-was-left) before.

It is a setting, and off by default, because only the operator knows what a host can spare. A reserve that grew with the load would come too late for a step.

## Shoppers beside a flood

The shorter handover changed every simulated run, and seed 18 of `hot-lane` then refused just over 5% of a flooded lane's shoppers. The earlier build did so in 2 seeds of 60. There were two causes:

- For the flood's first half second they were held behind it, and then refused with it: 231 in that run. They now pass, if most of the held payments are bulk payers'.
- A bulk payer had to leave them 100 places of the window, which swings by more than that: 126 refusals. They now also get an eighth of it.

## What failed, or was left

- **CUBIC.** Single shops were late by about 200 ms now and then, which is how long BBR probes a round trip. It made nothing better.
- **Collections** still meet slow executions, of 60 to 230 ms without a reserve. Payments and receipts hold pointers.
- **Naming the sub-blocks before executing them** would let followers execute beside the proposer. That is worth 10 to 20 ms at these rates, and needs a new message. Not built.
- **A nearer successor** was not tried. With the shorter handover, the median one is elected in time at 200,000.
- Sub-blocks are no smaller.

## The last sitting

With the load no longer signing meanwhile, where is the limit? And what do a step from idle, bursts and the retail mix cost?
[Performance](early-runs-of-0.2.md#ten-validators-on-separate-hosts) has the results. The reserve was now a third larger, and collected at four fifths: at 250,000 a validator took 143 page faults a second, where it had taken 11,867.
The hosts were calmer too, with 10% of the time stolen. These are the waits at 250,000 a second, in ms:

| | to the lane's cut | to the proposer, checked | for the beat | proposer | to a follower | follower | to a read node | read node | to the shop |
|---|---|---|---|---|---|---|---|---|---|
| sum of the steps' medians | 6 | 20 | 48 | 12 | 17 | 15 | 13 | 25 | 16 |
| mean of the slowest 2% | 38 | 47 | 52 | 22 | 36 | 26 | 48 | 40 | 132 |

So the largest part of the tail is now between the read node and the shop, where a single stream stalls for about 200 ms every few seconds. That may be TCP, the tunnel or the load. We did not find out.

The sitting before it offered 600,000 a second for 20 s, with CUBIC. Its history was not checked. Each span of 3 or 5 s finalized 216,000 to 273,000 a second, and nothing was answered `cut_off`.
The chain stayed near its beat, but the shops fell up to 26 s behind their read nodes, on hosts that were signing and retrying meanwhile. So that run misses the aims for verdicts and for recovery. No flood was run.

## An empty disk's first history

The shorter handover also made seed 436 of the simulator's storms fail. Three founders had begun a second chain on a mistaken order, and their operator emptied them one at a time.
Each then locked that chain again while another still held it, for 7 s. An empty disk now takes its first history only from a peer whose epoch it knows, and that has locked that epoch's base.
Passing over such peers only while a better one was in touch changed nothing.

## Bursts after these changes, on a starved host

We ran 7103d210 and 69822176 in turn, three times each, on one 32-core machine whose host withheld its processors for 76 to 418 s a run. So these show only that nothing has become much worse.

| paid p99, ms | 7103d210 | 69822176 |
|---|---|---|
| 4 validators in regions, 80,000 a second with `--bursts 8000/1s` | never, 4,403, never | 1,495, 310, 303 |
| 40 validators, 18,000 a second | never, three times | never, never, 360 |

"Never" means that over 1% were refused. In the first row the newer build refused nothing and passed its checks, and the older one failed them with late verdicts.
In the second, the newer build failed twice with late verdicts, once with 22 drops too, and the older one once.
