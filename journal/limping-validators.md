# Validators that limp

> Area: speed. A validator measures its own stalls, and the others route around it. A deposed proposer does not succeed itself.

## A thin proposer

In seed 19 of `thin-uplinks`, v2's uplink shrank as its turn began. The others gave up on it after 60 ms, rightly. But its one partial block had reached nobody, so its log was the longest, and it campaigned to succeed itself.
That split the vote, which cost a timeout of 460 ms. It then won the next round, and proposed 1,653 payments that it had to serve over the same link. Nothing was locked for 1.18 s, and every lane closed.

The rule for a *choked* proposer would have passed it over, but asked that the partial block name its own lane and be 230 ms old. A failover by pulses is over before that.
The longest log is preferred only so that nothing shown is revoked, and a proposer shows nothing that no peer has. So both conditions are gone: a deposed proposer is choked if it has a tail that no peer has and that it has not shown.

In seed 19 the gap between locks fell to 0.33 s. Of the first 100 seeds of that weather, 8 broke a promise before, and 6 after: seeds 19 and 42 pass. With that network and 60 other draws of the dice, 7 refuse needlessly without the rule, and none with it. The judge's list of known causes was then empty, and is deleted.

## Stalls

**Problem.** On shared hosts a third of the validators lost 15 to 55% of their time. Health went by a peer's latest heartbeat, which looks well between two stalls. So those validators proposed and relayed like any other.

**Where the time went,** by the simulator's stories and the trace of waits:

- A proposer that stopped for over 100 ms was deposed, and shorter stops delayed the whole chain.
- A stop at the receiver looked like a queue on the link. It made heartbeats and sub-blocks late, acknowledgements overdue, and a probe's tail long. The lane then found no link capacity, held a burst behind a window of 200, and refused it.
- The busiest lane's wallets stayed with it. On real processes the slowest 1% spent 130 to 350 ms before their acceptance, against 10 to 23 on a quiet host.

**Options for knowing it.** The lateness of the loop's own timer needs no goroutine, but mixes stalls with work. Peers alone get ten samples a second, with the network's jitter in them. So a goroutine looks at the clock every 4 ms, and peers add only what they see beyond that.
A flag in the status would have been free, but where the median host loses 13% nearly all would raise it. So the status carries the share, in one byte, and the verdict is relative. Those two alternatives were weighed, and not built.

**The simulator,** with 40 validators on `maps/north-america.json`, of which 13 stall for 15 to 55% from the first moment of the load. It has plain payments only, and its read nodes did not stall. Each figure is one run of seed 7, with `--capacity 290000`.

| p99 of 'paid' in ms, and its worst site's | 100,000 a second, evenly | 25,000 in bursts, half through the lane that stalls most |
|---|---|---|
| before | 439, 538 | 557, 568, and two failovers |
| own stalls are no delay; those that limp are passed over; wallets leave them | 305, 325 | 225, 236 |
| and the chain does not wait for them | 607, 722 | 224, 239 |
| **and they relay for each other** | 234, 249 | 236, 250 |
| the same without stalls | 215, 217 | 223, 236 |

No send was refused in any of these. The first row is from before this release's other work on wallets and read nodes, so it also shows that. Passing over alone, while wallets stayed, took seed 1 of the second column from 349 to 277, and left a run without stalls at 231.

The third row was a wrong guess. One healthy validator's sub-blocks were 130 ms late, and we blamed the judges who limped. But six of the ten at its site limped, so it took their turns as a relay, and its own link filled.
Now those that limp get a copy of their own once they are over a third of a group. That costs an owner one more copy for each such group. We did not run that change without the one before it.

With all ten of ten validators stalling by half, at 3,000 a second in bursts of 2,500, seeds 1 to 6:

| | p99 | seeds with refusals | with a takeover |
|---|---|---|---|
| before | 615, 638, 978, 944, 1,049, 421 | 4 | 1 |
| own stalls are no queue, also in probes | 836, 542, 552, 471, 798, 606 | 2 | 1 |
| **nor do they make an acknowledgement overdue** | 438, 324, 398, 582, 438, 378 | 0 | 1 |

That takeover came 0.6 s after the stalls began. We did not trace it.

**Real processes.** Ten validators and five read nodes ran on 32 cores with `--regions --rate 25000 --mix retail --bursts 2500/970ms@6 --busy-shop 0.3 --clients shipped --strict`. Validators 6, 8 and 9 were stopped for 55, 35 and 15% of their time.
The commits were be7025e4 and 1961541a, which lacks the last two rows of the first table, and a read node's second parent. The machine was itself disturbed, so each p99 has the stolen share beside it.

| | before | after |
|---|---|---|
| with stalls | 388 (1%), 376 (11%), 339 (2%) | 370 (3%), 296 (3%), **5,872 (19%)** |
| sends refused | 1,403, 0, 0 | 0, 0, **70,297** |
| without | 467 (15%), 1,043 (14%), 2,118 (16%) | 234, 238, 238 (0%) |

These do not show a gain, and the last row shows only the steal. We did not trace the run in bold. On four busy cores, with one of five validators stopped for 88% of its time, one run of the old code refused 1,036 sends as `cut_off` and 988 as `overloaded`, and one of the new code none.

**Not built: handing on a turn in mid-block.** A proposer names its successor afresh in each partial block, so one that begins to limp is dropped up to the last moment. Noticing takes at least 130 ms of lost time, and a turn lasts 500.
So an early handover could save at most three partial blocks, once, for the price of an election within one beat. [Hosts bore that out](stolen-hosts.md#a-proposer-that-grows-slow).

## Failures

In the simulator, with 40 validators at 8,000 a second in bursts, each of the five regions vanished in turn. The worst seconds were 216, 222, 346, 362 and 215 ms, and nothing was revoked. The 868 ms of the hosts came with 9,182 revoked receipts, and was not reproduced.

With `proposer-dies.json`, cut to 19 s, two deaths and 500,000 accounts, 40 real validators shared 32 cores:

| | p99 of 'paid' | of locked | worst second |
|---|---|---|---|
| 01de7036 | 198, 202, 196 | 206, 213, 205 | 232, 245, 210 |
| fa3e18ce | 202, 212, 204 | 215, 233, 217 | 245, 247, 259 |
| the same, with the anchor's sync taken out | 201, 206, 204 | 210, 218, 217 | 241, 251, 260 |

So the p99 is 4 to 10 ms worse, and the anchor explains little of that: 1 and 0 ms, and 7 in the run with most steal. The slowest 1% spend 150 ms in their cut and the wait for the beat, against 77 on average, so they have missed one.
Their check at the proposer takes 11 to 26 ms, against a mean of 3, and a lane's last cut leaves it 10. So the p99 follows the competition for 32 cores among 60 processes. The old release has no trace to compare that with, so what has added to it is still unknown.

## What is left

- With all 40 validators stalling by half, nobody is deposed, but a burst still meets a lane whose probes show no room. Four runs at 10,000 a second refused 596 to 3,388 sends, against 4,135 in one run before. In ten, some tails of probes still took 45 to 98 ms.
  A receiver's stall also looks like a queue to the transport's congestion window, which is the suspect. The kernel's timestamps of arrival would cure that, and were not tried.
- The simulator's links cannot carry half of 100,000 a second through one lane: that has a p99 of 677 ms without any stall. So the busiest lane was tried only at 25,000.
