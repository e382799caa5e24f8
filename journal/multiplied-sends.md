# Clients that made seconds out of a hiccup, and lanes that returned behind a gap

> Area: clients. A client waits out a short halt, and leaves a node at its first refusal. A lane that returns numbers afresh.

**The problem.** On 40 hosts, failures that held the chain up for a few hundred milliseconds made some shoppers wait 2 or 5 s. An independent review traced that to several causes, of which three are cured here.

1. **A halt multiplied purchases.** A node is stale after 450 ms without a partial block, but its lane accepts for 900. A client took each stale answer for a failure, and sent through the next lane at once,
   outside the budget for hedges. In the review's test of the Go client, one purchase was accepted 12 to 16 times in 450 ms. On hosts, validators executed 55,000 payments a second when 25,000 were offered.
2. **One wrong refusal cost seconds.** A client stayed with a node for three refusals as `overloaded`, and slept 0.5, 1 and 2 s after them. A lane that is cut off or slowed can say `overloaded` wrongly.
3. **A lane that returned was useless for another second.** It went on numbering after sub-blocks that had expired. Everyone asked for those, and proposers held the new ones until their last chance.

[Retries](../internal/retry/README.md) and [Repair](../internal/protocol/mempool/README.md#repair) have the rules as they are now.

## What to do about a stale answer

| option | result |
|---|---|
| Close a lane when its node is stale | The review's simulation of 19 validators cut off gave a median p99 of 2,218 ms in the worst second, so no better. |
| Never send again because of staleness | The review: 2,439 ms against 1,375 under one-way cuts, since a wallet without a hedge left is stuck. |
| Keep the acceptance for twice the limit for a receipt, and meanwhile ask the other nodes | The review's trial in Go. Rejected on reading: a tour marks every node as failed, a dead node on the way still causes a send in each lap, and it is not what the simulator's wallets did, so their figures would not have been the client's. |
| Stay at the node for that time, and ask with `while_stale` | Chosen. It is the same rule in Go, TypeScript, the load and the simulator. |

The cost is for a client that cannot hedge, and whose node alone is stale: it now waits up to twice its limit, 700 ms for a new client, before it asks another node. It used to ask at once.

Staying exposed a fault in the node. The first partial blocks after a halt are late, so they arrive while the node is still stale. They woke a waiting call too early, and nothing woke it again before its timeout.
Such calls are now woken when the node becomes current.

## What to do about a refusal

Every refusal now moves on to the next node, and a purchase's first `overloaded` is followed by no pause. The review also tried two sends at once, and forbidding a busy lane to say `overloaded`, which failed `overload-uplink` in 15 of 20 seeds.

Two things differ from the review's trial. Only `overloaded` makes a client avoid the node, because `not_found` or `expiry_too_far` say nothing about it.
And a refused *question* does not cause another send. Otherwise moving on at every refusal would have been a second way to multiply an accepted purchase.

## Numbering after a gap

A lane whose newest sub-block was dropped takes the round of its latest lock as the epoch of its marks. A majority has synced that round, so a later run of the validator opens its lane above it, and no mark is used twice.
The trial compared that round with the last mark *sent*. The lane now compares it with its own mark, since a lane that has been opened anew may already be above the lock.

## Measured

These are drills on 40 simulated validators at 8,000 purchases a second, with limited processors and links, as the median and the worst of seven seeds. They ran on commit 7961096 with the review's extension of the simulator, which is not in this repository.
Each column adds one change to the one before. A seed does not give the same run after a change, so compare ranges.

| drill | figure | before | stale answers | refusals | numbering |
|---|---|---|---|---|---|
| 19 cut off | p99 of the worst second, ms | 522, 2,362 | 456, 589 | 456, 589 | 456, 589 |
| | acceptances beyond one a purchase | 5,063, 8,415 | 1,157, 3,556 | 1,157, 3,554 | 1,157, 3,554 |
| one-way cuts | p99 of the worst second, ms | 5,208, 7,469 | 2,359, 7,527 | 1,254, 1,580 | 1,182, 1,611 |
| | purchases slower than 1 s | 7,386, 20,549 | 2,452, 9,205 | 2,022, 4,337 | 2,026, 3,632 |
| | acceptances beyond one a purchase | 33,367, 53,564 | 10,447, 13,726 | 9,809, 12,786 | 10,672, 13,177 |
| | longest gap between final blocks, ms | 1,264, 1,401 | 1,425, 1,549 | 1,347, 1,532 | 1,347, 1,532 |
| | repairs | 99,213, 181,102 | 120,821, 189,185 | 126,099, 155,130 | 82,661, 119,902 |
| 19 return after 5 s | p99 of the worst second, ms | 275, 303 | 213, 235 | 218, 235 | 213, 235 |
| | repairs | 45,357, 55,226 | 35,668, 46,908 | 35,668, 46,908 | 3,763, 4,393 |
| the proposer vanishes | p99 of the worst second, ms | 280, 319 | 280, 319 | 280, 319 | not run |
| 13 become slower | p99 of the worst second, ms | 5,340, 7,368 | 5,385, 6,932 | 5,340, 6,733 | not run |
| | refusals as `overloaded` | 20,413, 32,459 | 20,546, 38,820 | 31,513, 47,912 | not run |
| 1.6 times the capacity | refusals as `overloaded` | 116,081, 129,355 | the same | 160,943, 178,219 | not run |
| | purchases slower than 1 s | 31,961, 34,439 | the same | 37,762, 40,216 | not run |
| | purchases never paid | 1,436, 1,943 | the same | 253, 566 | not run |

**What it costs.** When every lane really is full, asking a second one is wasted: there are 39% more refusals, and 18% more purchases wait over a second. Fewer are never paid.

**What it does not cure.** When 13 validators become slower, *every* lane wrongly concludes that the chain is full, so no choice of node helps. The cause is in the transport and in admission.
That row is probably worse here than on hosts, because in this model sub-blocks to a slowed neighbour never leave TCP. One-way cuts still stop finality for 1.3 s, and that has not become shorter.

The loaded weathers have no retrying clients, so only the numbering can touch them. In 20 seeds each, it left the number that fail unchanged: `shrink` 10, `shrink-short-queues` 20, `thin` 3, `thin-busy` 6, `thin-uplinks` 1,
`overload-sites` 10, `overload-links` 3, `overload-uplink` 0 and `lossy` 0. Nothing here has been run on separate hosts.
