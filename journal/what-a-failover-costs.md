# What a failover costs

> Area: speed. The time line of a frozen proposer. Most of the wait came after the election, from repairs and from shops that moved.

**The problem.** On 40 hosts at 100,000 payments a second, the worst second's p99 was 472 ms when the proposer was killed, and 728 when it froze. The chain's silence was 320 ms both times.
With 19 validators frozen it was 1,254, and the silence 393. So the time was lost after the election, and shorter timeouts would not have found it.

We took the slowest 1% of that second apart in the simulator: when each purchase entered a partial block, when each node had that, and where its shop was.
The runs have 40 validators, 20 read nodes and 25,000 bursty payments a second, and the fault strikes 1.5 s into the load, just after a third partial block.

## The time line of a frozen proposer

| ms after its last partial block | |
|---|---|
| 135 to 145 | A majority has missed its pulses, and opens a round. |
| 200 | The candidate has the farthest validators' reports, and campaigns. |
| 243 | It is elected, and proposes two and a half times the usual payments. |
| 304 | That block was overdue, so the next proposer has already sent another partial block. |
| 375 | In the frozen validator's region, shops find a far node two partial blocks ahead, and move. |
| 445 | Validators of that region have repaired their sub-blocks, and show both. |
| 650 to 760 | The shops that moved see them. |

One traced run on 40 hosts, at 100,000 a second and before the changes below, had the same election: the campaign at 200 ms, and the win at 240. Its worst second's p99 was 740.
The first partial block took 47 ms to build, and left the median read node at 381 and the last at 492. It held only 16,600 of about 26,000 waiting payments, probably because of the limit of 100 ms of execution.
The second needed a handover, took 90 ms to build, and left at 596 and 709. The load was only 3 s old. So at that rate execution alone misses the aim of 400 ms.

## Two causes

**The frozen proposer was still trusted to pass sub-blocks on.** The election gives it up after 100 ms. But it was a relay until 180 ms, and a source for repairs until 300. A killed one loses both roles as its connections close.
Relays and repairs now go by the election's suspicion.

**Shops left their read node just as the chain resumed.** A lead of two partial blocks was meant to prove that a node has failed, but after a failover two come within 60 ms.
After a longer halt every node is stale for a moment, and a shop went round them all. A receipt takes 450 bytes from afar, on a new connection, against 25 in its read node's stream.
A subscriber now asks its own node too. If that answers, and for a whole round nobody is ahead, it stays for a second.

| the worst second's p99 in ms, for seeds 1 to 4 | the proposer freezes | 19 freeze, with the proposer |
|---|---|---|
| before | 346, 623, 375, 325 | 755, 885, 801, 585 |
| shops ignore a lead after a halt | 346, 339, 337, 325 | 856, 886, 799, 585 |
| and staleness, until the next partial block | | 713, 718, 810, 584 |
| and a silent peer is no relay, and the last choice for repairs | 272, 325, 322, 260 | 2,080, 777, 1,236, 540 |
| **it is not asked at all, and shops stay for a second** | 272, 325, 322, 260 | 745, 660, 699, 548 |
| the same, for seeds 5 to 8 | 282, 280, 322, 323 | 634, 546, 1,755, 1,813 |

The 2,080 was a flaw of the simulator, whose shop lost a subscription that it sent while dialling. That was mended with the last step.
A killed proposer (243 to 311) and frozen read nodes (412 to 463) cost what they did.

**The price.** A shop whose read node is cut off together with the proposer, and still answers it, now leaves after 750 ms and not after about 420.

## What the changed stories showed

Two tests with fixed seeds failed after these changes, and each showed an older fault.

- An old disk tells its guess about a peer at once in a cold start, since all are in touch. It still did after one of them had died, which cost two validators their proofs and halted a majority.
- A validator whose link had widened took four steps of 200 ms to ask for all sub-blocks again. The step from seven eighths to all is gone.

## What is left

- **The election takes 243 ms at any load.** About 55 of those are the wait for the farthest reports, without which a failover could revoke what a live validator has shown.
  Three nodes in a row then execute each large partial block. A smaller one would help only if it took the oldest payments first, and the proposer shares it equally among lanes. Not tried.
- **A burst into a frozen lane** outruns its client's budget of hedges, and the rest wait 1.5 s. That is seeds 7 and 8. The Go client would have at most about 512 of them in flight beyond its usual rate, but the simulator and the load have no such bound.
  Free hedges from a lane that accepts nothing would cure it. We did not build that, because a lane that holds a flood looks the same.
- **A shop at a frozen read node** asks others after 220 ms, and after 308 if the first three are frozen too. It then connects, and fetches what it has missed.
- **A thin region** is [as it was](backing-off-a-thin-link.md#what-is-left): 1,804, 2,104, 2,545 and 4,901 before, and 1,756, 2,152, 3,143 and 4,749 after.
  Keeping shops at any read node that answers, halt or not, gave 1,557, 2,388, 2,679 and 4,914, and was not kept.
