# Where the time goes at full size

> Area: speed. One commit on separate hosts: each target, the limit beside it, and what the machines did meanwhile.

## The questions

Forty validators of eight cores need ten times the cores of one machine. So only hosts can answer these:

- Does the whole target hold for ten minutes: the retail mix with a quarter by cards, 100 million accounts, tills at sliced nodes, and a third of the nodes stalling?
- How much do the figures of [single runs](version-5-on-hosts.md) vary, and do the runs now pass their checks?
- Is the slowest 1% late because the nodes are busy, because a few are slow, or because they wait for each other?
- What does a loss of power cost at 100,000 payments a second?

The smallest set has a host for each of 40 validators and ten read nodes, 15 hosts of load, and five for 1,000 sliced nodes.

## The setting

Commit **71443282**, in one sitting, on virtual machines of eight EPYC cores with IFMA. The delays were real, packets had 9,000 bytes, and the network was a tunnel on the hosts' own cores.
[Performance](../docs/performance.md) has the command and most waits. `retail-ramp` had a p99 of 447 and 804 ms at 150,000 and 200,000 a second, and 0.3.0's plain ramp 713, 366, 5,229 and never. [Later tables](no-node-stays-behind.md) follow the work on the tail. No host was replaced, and no run that began is left out. After `target`, two of its hosts of sliced nodes took over v0 and v1, whose hosts were busy with its history.

The hosts were as disturbed as [before](version-5-on-hosts.md), and a few of them throughout: one lost 55 to 60% of its time in most runs.

## The limit

A payment must go from its wallet to a lane, on to the proposer, wait for the next beat, and come back to its shop. Count half a round trip for each leg, 0 to 100 ms for the beat, and nothing for computing.
With the lane in the wallet's own city and any of the 40 as proposer, `maps/north-america.json` gives a median of 91 ms and a p99 of 169. The five cities give 89 and 167.

| 'paid' in ms | median | p99 | p99 over the limit |
|---|---|---|---|
| the limit | 91 | 169 | |
| `retail`, first run | 155 | 438 | 2.6 |
| `retail`, second run | 152 | 279 | 1.6 |
| `target` | 166 | 384 | 2.3 |

For processor time the limit is [2.5 µs a plain payment](a-flat-profile.md#where-the-time-goes), and a validator uses five times that.

## The table

This is the first run of `retail`, at 100,000 payments a second. Steps that cross hosts depend on their clocks, which agreed best in that run. By the second they had drifted by tens of milliseconds. A whole wait uses one clock.

| a purchase's step, in ms | its median | its p99 | mean in the slowest 1% of purchases | what it is |
|---|---|---|---|---|
| until it is sent | 0.3 | 9.5 | 8 | the load |
| until it is accepted | 27 | 134 | 68 | distance, and the lane's check |
| its cut, and to the proposer | 11 | 74 | 8 | distance |
| the proposer's check | 1.6 | 12 | 2 | computing |
| waiting for the beat | 46 | 107 | 57 | waiting, by design |
| the proposer executes | 3.6 | 27 | 6 | computing |
| to the shop's validator | 14 | 55 | 15 | distance |
| that one executes | 3.3 | 13 | 7 | computing |
| to the read node | 4.2 | 53 | 37 | distance |
| that one decodes | 0.2 | 101 | 78 | computing, and its queue |
| it executes | 3.6 | 56 | 47 | computing |
| to the shop | 17 | 91 | 196 | distance, and the shop's host |

Of the mean wait of 163 ms, 19 are computing, 49 waiting for the beat, and 95 the way between hosts with its queues.

| ms from a beat, as median; p99 of the beats | half of the nodes | 90% | the last |
|---|---|---|---|
| validators have the partial block | 26; 64 | 2,246; 8,311 | 16,845; 23,612 |
| they have executed it | 34; 71 | 2,290; 8,362 | 16,906; 23,676 |
| read nodes have it | 32; 69 | 62; 147 | 73; 169 |
| they show it | 39; 74 | 83; 215 | 129; 468 |

| % of a host's eight cores | computing | in the kernel, mostly sending and receiving | waiting for a disk | stolen | idle |
|---|---|---|---|---|---|
| validators | 24 | 13 | 0.4 | 24 | 38 |
| read nodes | 13 | 7 | 0.1 | 20 | 59 |
| the load | 7 | 10 | 0 | 19 | 64 |

These are means over the whole run and all hosts of a role, and not only up to each beat's 90%. The tunnel counts as computing. An idle node waits for the next sub-block or beat.

**The last ones were slower machines.** v13 and v2 were last in 98% of the beats, and lost 56 and 62% of their time. r4 and r8 were last in 79%, and lost 54 and 34%. None had more work, or a fault.
A host that loses over half of its time has fewer than four cores left, and a validator with its tunnel needs three. So at least four validators trailed by seconds, and in `target` by up to 146 s.

## What stands in the way

**It is the tail, and not the work.** The chain does not wait for the validators that trail: half of the read nodes show a beat within 74 ms, at p99. What remains is in three places.

1. **The shop's side.** Three fifths of the slowest purchases' time went from the read node's decoding to the shop. One host of load lost 61% of its time and had a p99 of 656, where the load's hosts are also the shops. These runs cannot divide that between the product and the load.
2. **A slow validator's own lane.** Its p99 was 561 and 596. Wallets send again elsewhere, but only after they have waited.
3. **Beyond 200,000 a second the slow hosts are too many.** In the plain ramp, a tenth of the validators trailed by half a second or more, and lanes refused 303,000 sends. The slowest 1% spent 2.3 of their 3.2 s before the send that was accepted. The mean validator was half busy.

The median is 1.7 times the limit, and the p99 1.6 to 2.6 times. More speed needs [fewer messages between validators](a-flat-profile.md#what-stands-in-the-way), so that half a host is enough.

**The ramp and `stalls` were much worse than at 2f23812a,** which had 237, 309 and 492 from 200,000 a second, and 450. Cards and the retail ramp's top were better. We did not run both commits on these hosts, so a regression is not ruled out.
The one change of admission between them [keeps a slow validator's lane open](refusals-on-slow-hosts.md#bursts-at-a-validator-that-stalls). The busy lane of `stalls` is on a validator that stops for 55% of its time, and 65,202 sends were refused as `overloaded`, against 5,992 before. 30 GB of `target`'s histories were being copied off the hosts of load during that run.

## The checks

| run | seed | the median host's stolen % | verdict |
|---|---|---|---|
| `retail`, strict | 41001 | 17 | failed: one drop, four `cut_off`, and ten repeats of expired purchases answered `behind` |
| again | 41102 | 17 | failed: one drop, and two such repeats |
| on the five cities, strict | 41103 | 18 | no violation |
| `stalls`, strict | 41003 | 13 | failed: 69,314 refusals, two drops, 14 such repeats, and ten `key_unknown` |
| `cards`, strict | 41005 | 11 | failed: 5,343 refusals, from a connection that sent faster than its node took them |
| `retail-ramp` | 41101 | 14 | failed: four drops |
| `ramp-to-400000` | 41004 | 9 | failed: 1,200 `cut_off`, 256 drops and 17 such repeats |
| the same with 01de7036 | 41009 | not reported | failed: 124,811 needless refusals |
| `busy-lane` | 41007 | 16 | no violation, with 424,391 refusals as overload |
| `failures`, strict | 41011 | 13 | failed: 46,451 refusals as overload |
| `majority-returns`, strict | 41010 | 12 | failed: 6.4 million refusals as overload, 138 repeats answered `behind`, and 4 s in which the returned majority made no block |
| `target` | 41002 | 11 | its report was made without the histories |

No check found a wrong receipt, or a lost or repeated payment. The refusals of new keys as `behind`, which failed every retail run before, are gone.

In `stalls`, 375 purchases failed as `key_unknown`. Ten of those came after their key's grant was in a closed block, from validators that called themselves current. Probably those had not yet executed that block. We did not trace it.
In `target`, 14,743 sends were refused so, and all its failed purchases were in the first 25 s. One host of load then ran 7 s late, and the others use the keys that it adds on schedule. We infer that cause, and did not confirm it.

**After the loss of power** the 21 validators were ready only after 8.2 s, since they replay 100,000 payments a second, and every one is needed. They then finalized about as much as was offered, but never worked off the retries.

## What was not run

The sitting ended with the hosts' budget, so only `retail` was repeated. Deriving 100 million accounts took 3 to 9 minutes on each host, and the slowest held up all.
One `retail-ramp` and one `retail` never started, because a host of load was not ready within the minute that we allowed. A second run on the five cities was ended as it began. 4,000 sliced nodes, cut links and overloads were not run.

The check of `target` needs 17 GB of chain and 33 GB of clients' histories, which did not fit one host's disk.
