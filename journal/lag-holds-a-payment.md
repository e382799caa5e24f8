# Lag holds a payment

> Area: speed. A node denies a payment only by a state that is provably no older than the send. No payment waits for two handovers, and a thin region keeps its stream.

## Denials

A node judged a send by its own head. With under 450 ms of lag it denied a new key for good, and with more it answered `behind`.

| option | result |
|---|---|
| Leave it to execution | Tried before, and [undone](bugs/stale-node-lets-a-stranger-sign-for-a-victim.md). |
| Leave it to the lane | Not built. A lane of 0.4.0 checks no forwarded payment's key, so a stranger would get through during an upgrade. Every forwarded payment would also be checked twice. |
| Wait for a head that is dated after the send | Not built. It rests on the node's wall clock. |
| Wait for the read index as it was | It dates a peer's status by its arrival. The test's validator then claimed a lock that it lacked. |
| **Wait for a read index that dates each status by its echo of our own clock** | Chosen. No queue or pause can make that too late, and it needs no new message. |

A read node hears only that a current validator had no more than it has. That validator may itself have lagged by 450 ms, so a read node waits so much longer.

The send is judged again after each partial block, so a new key gets in as soon as its grant is there, and only a true denial waits for the proof.
A node holds 4,096 sends for up to a second, and a source has its share of those places. A lane holds as many again for 500 ms, which is within the timeouts of those that forward to it.
Such a payment gives its room in the window back meanwhile. Otherwise 200 taps with invented stamps would shut a lane.

The simulator's doors check no keys, and its lanes' decisions are unchanged, so this rule has no scorecard.

## One deadline

A payment's last slot ends up to a second after its acceptance, which leaves 500 ms to lock. A proposer may be late by 500 ms for its checks, and keep a block open for 250 ms for late sub-blocks, or for a second in an overload.
The plan was to give those waits one deadline, and turn late verdicts into timely drops. **It does not help, because those waits are not what makes verdicts late.**

| a block closes at the latest | seven loaded kinds of the scorecard, 30 seeds each: runs with a late verdict; with a drop | excused drops a run, as links with short queues shrink | five uplinks of 0.4 Mbit/s, 20 seeds: late verdicts; drops |
|---|---|---|---|
| as before | 4; 2 | 0.6 | 2,973; 798 |
| 250 ms after its slot | 4; 2 | 0.6 | the same |
| that, less four times the present queue | 3; 3 | 11 | the same |
| at its slot's end | not run | | the same |

No row moved beyond its noise, so none was kept. At 0.4 Mbit/s the queues stayed full for seconds after the lanes had closed, and a proposer was replaced before any block could close.

**On slow disks the waits did add up,** while a validator rejoined. These are three validators on the virtual clock. Each cell is the slowest verdict in ms, over five or ten phases of the restart.

| each row adds to the one above | syncs of 250 ms | 300 | 350 | 400 |
|---|---|---|---|---|
| before | 1,350 | 1,550 | 1,500 | 1,750 |
| A successor may seem to lack more entries. All had seemed too far behind, so the proposer named itself, locked its block, and only then campaigned | 1,300 | 1,550 | 1,650 | 1,750 |
| A proposer that has named itself in order to stay does stay | 900 | 1,500 | 1,650 | 1,750 |
| **A new proposer closes a block for the slot that has passed, and keeps its term for the next** | 900 | 1,150 | 1,250 | 1,350 |

Before the last row it skipped that slot, so what had been accepted early in it waited for the end of the next, and for another handover.

Five real validators without anchors had syncs of 350 ms, at 300 payments a second on a busy machine, once each. Three restarts left 331, 0 and 258 late verdicts before, and 511, 0 and 10 after.
The first was the proposer's. That takes a failover, whose syncs alone last over 2 s. With anchors each commit takes two syncs, so one lock can take 1.4 s: without any restart, about three quarters of the verdicts were late in both builds, and 38% in one shorter run of the new one. `history/known-slow-disks-late-verdicts` has anchors, and still shows.

A read node that has lacked a known partial block for a second now [takes no sends](bugs/far-behind-read-node-took-sends.md).

## A thin link

The plan was to have proofs give way to the stream. Counting the bytes that entered the region showed something else. In the worst seeds the read node was sent *nothing* for five seconds, and wallets turned to far proofs only after that.
It had [dropped its only far neighbour](bugs/read-node-dropped-its-only-way-out.md).

| simulated: the region's median wait in ms | before | it waits for its only way out |
|---|---|---|
| five validators, 3 Mbit/s, a proof for every purchase: the worst three of 24 seeds | 4,683 / 3,386 / 704 | 704 / 248 / 248 |
| ten validators, 5 Mbit/s, a proof for half: the worst three of 16 | 1,789 / 487 / 219 | the same |

In the seed with 1,789, the answers to the region's own sends took about two thirds of the link, and almost no proof was fetched.
Pacing proofs at the far node was not built: it cannot tell which wallets share a link with which read node. Wallets already keep their questions at a read node that advances.

Real processes could not judge this. On four cores of a busy machine every region waited for seconds, and the read node stayed stale in one run of each build.

## What is left

- **A node that trails by over a second** still answers `behind`. A client takes a node for dead after 1.5 s, so no longer hold would be heard.
- **A validator that its peers have not heard for a second** refuses as `cut_off`. We traced every such refusal of a simulated host that lost 90 or 95% of its time, and nearly all followed one step or stop of that length. Its sub-blocks would miss their slots.
- **A failover on slow disks, links that stay full, one-way cuts that keep changing, and a majority that needs laggards** make verdicts late. In each, no majority can lock in time.
- **A region without a read node,** or whose link has no room for the stream beside its wallets' answers.
