# Following the bottleneck past 100,000 a second

> Area: speed. Following the bottleneck on separate hosts.

All of this ran on [40 validators of eight cores](hosts-before-0.2.md#more-load) in five regions.

## The waits broke before anything was busy

At c1c4ac4 the chain carried 100,000 payments a second with nothing refused, but 'paid' had a p99 of 321 ms,
against 229 at half that rate. The median validator's host was 32% busy. Signatures were two thirds of the profile, and were not the
trouble: they are checked on seven cores as they arrive. A partial block of 10,000 payments is executed and encoded
on one goroutine by the proposer, then by a follower, then by each read node on the way down, and those times add up.

The largest piece was `Opening.Find`, at 1.95 s of processor time in 15, where the whole loop took 5.2. It does a few comparisons, but among
3 million accounts each misses the caches and depends on the one before. Now the first steps are taken for 64 payments
at once, in plain loops whose misses overlap, and the results are thrown away (b3e662a).

| | before | after |
|---|---|---|
| executing a payment, in `BenchmarkFollow` | 1,376 ns | 828 ns |
| paid p50, p99 at 100,000/s | 196, 321 ms | 170, 268 ms |

I also suspected the shops, each of which gets a sixth of all receipts as JSON. With ten read nodes a region
in place of six it was 174 and 279 ms, so they were not the cause.

What is left is the same chain of serial steps. At 125,000/s the p99 is 346 ms. A read node could pass a frame
on before it executes it, and the receipts' hashes could be spread over cores. Neither has been tried.

## Overload that the gate could not see

The gate measured overload as signatures waiting. With eight cores they never wait: the loop runs out first.
Offered 300,000/s for 20 s:

| | finalized a second | dropped | failovers | check |
|---|---|---|---|---|
| c1c4ac4 | 109,469 | 801,820 | 13 | failed |
| slow appends count as backlog (be2336e, before it was rebased) | 128,163 | 28,288 | 3 | failed |
| and a ceiling (8b936ac) | 166,285 | 0 | not counted | passed |

The first run had another seed than the others. In the first two, one wallet host was saturated too, and its purchases had no
verdict when the load gave up, which is what the check reported. The drops were the chain's own.

With the second change the chain carried over 200,000/s in many seconds, and then fell over: a late beat makes the next partial block
larger, that one takes longer than the followers' patience, and a failover begins. Feedback cannot be quick enough so near
that edge. So the gates now never admit more than half of what partial blocks can hold, 163,840 a second, and a missed
beat always has room in the next. That gives up a peak that could not be held.

One flaw remained. At 240,000/s offered nothing was dropped, but in the first second one validator stalled for about 300 ms,
took its peers for silent, and refused 1,301 sends as `cut_off`. The wallets went elsewhere. The check counts it as a violation.
Commit f8e0461 no longer takes a busy loop for a lost majority, but this run has not been repeated.

## A read node that waited for its disk

At 25,000/s, 7 to 32 of the 300 read nodes fell silent for over 200 ms every 7.7 s. That is how long 8 MiB of
rows take to fill Pebble's memtable, so I blamed that. Starting a new log syncs the old one inside an unsynced `Commit`, and the
twelve read nodes of a host do so together. Batches are now applied beside the writer, through a bounded queue (29e382d).

It helped less than I expected. The p99 went from 236 to 235 ms, and shorter silences on the same period remained in later runs.
It stays because the validator's loop no longer waits for a slow disk either, which was not measured alone.
