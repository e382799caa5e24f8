# Executing during the beat

> Area: speed. The proposer announces its order during the beat, and every node executes that much as a cache.

**Problem.** After each beat the proposer, a follower and a read node executed the partial block one after the other. So the wait for 'paid' grew with the load, and a slow host multiplied it.
The [trace of waits](trace-of-waits.md) showed it: with three validators at 150,000 retail payments a second those steps took 22, 17 and 10 + 26 ms, of a mean of 164.
The deleted [previews](previews.md) had named the sub-blocks only at the beat, which overlaps two of the executions and leaves the first.

**Chosen.** The proposer fixes the order as sub-blocks arrive, and every node executes that much at once. [Consensus](../docs/consensus.md#executing-ahead) and [the relay](../internal/node/relay/README.md#receipts-ahead-of-their-header) have the rules.

| question | chosen | not chosen |
|---|---|---|
| where a validator executes | On a goroutine beside the loop, in steps of 4,096 payments. The loop waits for one step at most. | On the loop, as a prototype did. It then held the loop longer than before. |
| what the proposer takes at the beat | What it would have chosen without a plan, with the plan put first. So no lane gets less, and one function still holds the limits. | Going on from the plan. A busy lane could fill the room before the quiet ones have cut. |
| how a read node knows that runs were right | By the header's root, over the shares that it has hashed. So runs from two parents add up. | By their bytes. Two validators may name a new account differently. |
| who asks for runs | Nobody. Each link carries the same bytes as before, earlier. | Only the first parent sends them. The second's whole frame could then come first. |
| a neighbour that invents runs | Twice a recent partial block's work, and then a pause of ten. | Dropping it. An honest one passes on a dead proposer's plan too. |
| what admission measures | The slower of the loop and the goroutine. | Their sum, which would count time that overlaps. |

A leaf does not cover the key that signed, so runs with false signers can have the true root. They are compared apart, and a test stages that.

## What it gains and costs

The tables are from four cores of an Ice Lake whose other cores were far overloaded, with the two ways run in turn.

`BenchmarkReplay` with `-replay.reader`, 500,000 accounts, 6 s. The validator and the read node share the cores, and no follower or link lies between them. Times are in ms from the beat.

| a second | ahead | signed, p50 | at the read node, p50 | p99 | µs a payment, both nodes |
|---|---|---|---|---|---|
| 150,000 plain | no | 21, 18, 17 | 56, 51, 46 | 136, 129, 156 | 11.4, 11.6, 11.4 |
| | yes | 1.7, 2.3, 2.6 | 6, 11, 10 | 83, 29, 147 | 12.0, 12.2, 12.7 |
| 60,000 retail | no | fell behind, 27, 23 | –, 59, 50 | –, 101, 106 | 37.6, 25.1, 25.0 |
| | yes | 19, 2.5, 2.5 | 52, 10, 10 | 219, 41, 36 | 28.3, 26.5, 26.2 |

So it costs 0.6 to 1.4 µs a payment for the two nodes together, or about 5%, apart from the first retail pair, which the machine starved.

Three validators and a read node, at 10,000 retail payments a second with a busy shop and bursts of 2,500. One build had its plans switched off.

| ms | without | with |
|---|---|---|
| 'paid', p50 | 111, 109, 133†, 107, 97 | 95, 102, 666†, 82, 87 |
| 'paid', p99 | 251, 229, 1,181†, 261, 182 | 198, 214, 1,550†, 170, 167 |
| the three executions and the decoding, mean | 38, 34, 53†, 34, 25 | 14, 18, 319†, 11, 11 |
| a validator's µs a payment | 47.5, 47.1, 48.5†, 46.3, 49.3 | 47.8, 48.0, 48.0†, 47.3, 49.0 |
| a read node's | 16.4, 16.5, 17.6†, 15.6, 15.1 | 18.1, 17.3, 23.9†, 16.3, 16.5 |

† Both builds fell behind in this pair, and the one with plans by more. The next pair has the same seed.

In the simulator, a chain that execution limits carried too little in all of 100 seeds, and now does in 4: at a handover the validators no longer execute in turn.
Seed 82 of that weather now refuses a payment just as the overload ends, which has not been traced.

**Not measured:** the replay at 600,000 a second on 16 cores, and the p99 at 150,000 against that at 10,000. Three pairs at 150,000 ran on a machine of 32 cores, before read nodes took part.
Its host withheld 13 to 47% of the processors in five of the six runs, which overloaded both builds, so they say nothing. The trace above is from the sixth.

## What is left at the beat

The last sub-blocks, since lanes cut 10 ms before it. The sweep of expired records, and the hashing of the slices, which now run side by side. One pass over the signers, and the copy of the sub-blocks for the disk.
Merging took turns with execution until it was [moved beside it](merging-beside-execution.md).

Partial blocks still hold 65,536 payments at most. More needs larger limits on the links between validators, in the relay, for history and for subscribers, all at once, and no run here came near that many.
