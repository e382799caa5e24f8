# Taking the core apart

> Area: consensus. A log, an election, a mempool and one reader of delays in place of one type, and what each deletion cost.

## The problem

`consensus.Core` had 173 methods and about twelve jobs. Its safety rules were methods of the same type as two dozen adaptive mechanisms, and those read each other's outputs.
An independent review traced two feedback loops through it, and found that the load signal reached into failure detection, so that tuning admission changed failover.
[A payment under load](../docs/architecture.md#admission) describes the result. This page says how we got there, in the order of the commits.

All rates below are from [the scorecard](../docs/testing.md#the-scorecard). "Of 840" means 60 seeds each of the 14 small kinds of run in which links, processors or disks are short.

## First delete

Shared signature checks and previews went in 77b3ab5, and with them 767 lines of the protocol. We kept the two safety rules that had come with sharing, and planted a bug in each.
Checking the unlocked tail after a start is now a plain call while the log is loaded. It had needed a second pool of workers only because it used the machinery of sharing.

**Previews did have a use,** where execution is the bottleneck. That takes about 125,000 payments a second on real hosts, but two kinds of small run stage it:

| | with previews | without | and with all waiting execution counted as a backlog (60 seeds) |
|---|---|---|---|
| `overload-execution`: carried, % of the loop's speed | 76 | 65 | 65 |
| `overload-execution-slack`: carried, % of what it asks | 138 | 119 | 120 |
| the same: runs with a late verdict | 0 of 100 | 11 of 100 | 1 of 60 |

Admission had allowed one beat's worth of execution to wait without calling it a backlog. Without previews that work is done twice in a row, by the proposer and then by the rest, so we dropped the allowance.
That cured the late verdicts. The lost throughput is the price of the deletion.

## Then move

b91f008 split the core into `chainlog`, `election`, `mempool` and `health`, with `consensus` calling them in order. The largest type now has 48 methods.
The simulator's traces are equal before and after it in all 623 runs that we compared: 20 seeds of each of 31 small kinds, and three runs at full load.
To make that possible, the one change of format, the order of a status's fields, went into the commit before.

| choice | why |
|---|---|
| One shared `Env` for the time, the identity and the sender | Nearly every method needs them. The parts write only its counters and one flag. |
| The log calls an `Observer` when it locks or resets | The election and the fetcher must know of both, and the log may import neither. |
| `health` answers questions, and hides its delays | A snapshot of all measurements, as the review had sketched, would have let every reader compare them with a threshold of its own again. |
| The failure detector and the load monitor share a package | Two packages would both read delays. A test reads the source instead, and fails if the detector's files name anything of the monitor's. |

**A wrong guess.** We expected the move to cost about 200 lines. It cost 560, in imports, comments on exported names, and small methods that replace a look at another part's field.
So `internal/protocol` and `internal/transport` now have 14,720 lines, or 15,518 with the 798 of the network emulation that had moved to the lab. That is down from 15,696, and the aim was 14,800.
About 125 of them are the door, which came in from the validator so that the simulator could share it. We found no further mechanism that could go without a loss.

Our first layering test passed while `consensus` still handed the election two functions of the load monitor. An independent review pointed that out, and the test now forbids such fields.

## Load and failure detection

Load had two effects on failover. On congested links a short silence was ignored, and the timeout for progress grew by up to 500 ms with congestion or a backlog.

| the election goes by | `shrink-short-queues`: runs of 100 that carried too little |
|---|---|
| both effects, as before | 19 |
| neither (f68c7f9) | 28 |
| only the longer timeout, always | 27 |
| only the ignoring of silence | 26 |
| both, when the failure detector itself sees heartbeats lost or queued | 20 |

The noise of each figure is about 15. But "neither" also gave 19 of 60 against 7 in an earlier run of the first 60 seeds, which is beyond it, and nothing else in 840 runs differed. We chose the last row (8425398), for 15 lines.
The trial counted a quarter of the peers as many. The code asks for half, since at 3% loss a quarter lose a heartbeat in any second, and failover should stay quick there.

A test then showed what the simulator had not: a proposer with a backlog of checks proposes up to 500 ms late, and the others no longer waited for it. Now it is the proposer that adapts.
It falls behind by at most 80 ms with each partial block, which keeps it within the others' timeout.

## One experiment for each unproven mechanism

[Those of the transport](unproven-mechanisms.md) have their own page.

| mechanism | with it | without | verdict |
|---|---|---|---|
| Repairs counted as lateness | of 840: 40 with a drop, 59 with a late verdict, 124 with a needless refusal | 90, 102 and 87 | kept: it trades refusals for drops, and a drop is worse |
| Holding payments for 150 ms after a lane closes | four real validators, paused in turn for 350 ms: 1, 6 and 34 sends refused | 143, 171 and 204 | kept |
| Six uses of the mode for congested links outside the proposer | of 840: 178 with any miss, 42 with a drop, 51 with a late verdict | 176, 38 and 55 | five deleted. A test needed the sixth, the smaller budget of copies |
| Five formulas for when to repeat a message | of 840: 181 with any miss | 188 with two formulas, together with the row above and the new failure detector | replaced by two |

We kept holdings in every status without a trial, because [they were measured at full size](full-links.md).

## A proposer's own link

After these changes a seed of `lossy` failed that the tests run. We first blamed [sending every sub-block by datagram](unproven-mechanisms.md#tcp-for-near-peers-came-back), took that back, and another seed failed.
Before all this, too, 3 seeds of 300 refused a payment within capacity, and each change of the traces drew new ones.

In the transcripts that we read, the late lane was that of the proposer or the one before it. Its link carries every partial block to everyone, with parity, on top of its own lane.

| a proposer and its successor | runs of 450 with any miss |
|---|---|
| as before | 9 |
| leave the holdings out of their statuses | 6 |
| send half as many copies while sub-blocks are over 30 ms late | 3 |
| send as few copies as possible then | 2 |
| always send half as many | 1 |

We chose the fourth row (5288eb2), since the last would put a relay into a proposer's own lane on a calm network too, where every follower waits for it.

**The whole scorecard then showed what that cost elsewhere.** Under overload the relays' links are full too. `overload-regions` missed in 64 runs of 100 instead of 39, and `overload-sites` in 81 instead of 53.
So the rule now holds only while the lanes have room (b319401), which gives 38 and 54. `lossy` still has 2 in those 450 seeds. But on 450 seeds that we had not chosen by, it has 5, against 7 without the rule.
So the gain is smaller than it first looked, and the failure is not gone. The cure that we expect to work is congestion control for sub-blocks.

## Before and after

**The scorecard,** at 2134624 and at b319401, which is the recorded one. It takes about 7 minutes on 32 cores. The judge became stricter in between, and the simulator began to model how long a killed process takes to close its sockets.
No run of either violated safety.

| | before | after | noise |
|---|---|---|---|
| small runs with any miss, of 3,100 | 383 | 395 | 67 |
| with a drop | 72 | 42 | 27 |
| with a late verdict | 80 | 92 | 33 |
| runs at full load with any miss, of 93 | 27 | 28 | 16 |

Of 566 rows, seven are worse beyond their noise. Six are the two kinds in which execution is the bottleneck, and are [the price of deleting previews](#first-delete). The seventh is the drops in `region-squeezed`: 1 to 3 a run before, and 10 to 12 after.
On eight new seeds that row was 3 (0 to 17) and 10 (0 to 36), which is within its noise of 15, but points the same way. So do the needless refusals in `one-way-cuts`: 39 and 144 a run, with a noise of 272. We have not found which change did that, if any.

**Real processes.** Forty validators and ten read nodes in five emulated regions, with 3 million accounts and the shipped clients, alternately on a quiet 32-core AMD EPYC for 12 s a run. That machine cannot carry 25,000 a second.
The host withheld over 100 processor-seconds in the first pair, and under 5 in the others. None of these runs refused anything.

| | 010fa04 | f8542b9 |
|---|---|---|
| 4,000 a second: p99 of 'paid', ms | 279 / 188 / 194 / 189 | 199 / 195 / 188 / 188 |
| 8,000 a second | 586 / 232 / 240 / 208 | 403 / 227 / 214 / 205 |
| a validator's µs for each payment, at 8,000 | 70.4 / 70.8 / 71.4 / 71.6 | 71.4 / 71.2 / 72.0 / 71.9 |

The warm-up runs before those were starved too. At 8,000 a second the old commit refused 46 sends, with a p99 of 722 ms, and the new one 3,043, with 1,056.

An earlier sitting, at 50525f7 with every sub-block still going by datagram, was worse: 258 / 221 / 262 / 262 against 245 / 212 / 206 / 220 at 8,000 a second. That load nearly fills the machine, and the new commit used 1.5% more of it.

