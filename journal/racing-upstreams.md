# Racing a late upstream, and sparing the validators

> Area: clients. A late upstream is raced, not waited for, and a validator feeds one read node.

Two problems changed the tree of read nodes together. [The documentation](../internal/protocol/tree/README.md#the-tree) has the rules that resulted.

1. When a region's validators vanished without closing their connections, its read nodes were silent for about 370 ms. They waited 200 ms before they blamed
   the upstream, and then found that their standbys depended on the same region.
2. A validator sent the stream to four read nodes, and up to eight: 20 to 40 Mbit/s at 25,000 payments a second, on a link that needs 32 for sub-blocks.

Unless a section says otherwise, the figures are from the simulation in `internal/protocol/tree`, with 40 validators and 300 read nodes in five regions. A silence is the longest time between
two partial blocks at any untouched read node, of which the chain itself explains up to 140 ms.

## Making a wrong guess cheap

The old rules had three timeouts, for an upstream that was silent, talking, or cut off from its validator. They were long because a move closed the old link, and a needless move
to a far standby hurt. Following both for half a second makes a needless move harmless, so one timeout of 30 ms replaces the three.

| | before | after |
|---|---|---|
| a region's validators vanish, each region with two seeds | 348 to 394 ms | 196 to 278 |
| five upstreams vanish in turn, two seeds | 243, 267 | 175, 195 |

The standby in another region was at first one of the two. In some seeds it was then the only one that did not share the failed path, and the repair crossed
regions needlessly (up to 271 ms in 12 seeds), so it became a third. Two more mistakes showed only with more seeds. A node raced again and again to liars, who claim the lowest cost,
until a late neighbour's cost was raised for 15 s. And a node that had fallen far behind waited out a grace meant for backfill before it used a standby that it had just found.

On real processes, with 40 validators and 100 read nodes at 2,500 a second, the vanishing of region 2's validators silenced read nodes for 543 ms before, and 221 after (one run each).
With four validators throttled to 6 Mbit/s at 5,000 a second, the longest silence was 201 ms.

## One follower for each validator

The danger was a deeper tree. After 20 s, in two seeds:

| followers of a validator | read nodes at depth 1, 2, 3, and deeper | p99 of the path's cost |
|---|---|---|
| four, as before (after 19 s, with a burst of faults) | 157, 131, 12, 0 and 156, 132, 12, 0 | 34, 35 ms |
| two | 78, 160, 59, 3 and 80, 174, 45, 1 | 42, 35 |
| one | 41, 136, 119, 4 and 40, 115, 111, 34 | 42, 46 |
| one, and neighbours name vacancies | 38, 188, 74, 0 and 37, 147, 116, 0 | 33, 35 |

The cost counts 8 ms for a hop, which is more than a real one takes. So the slowest read nodes are as near as they were, and the median one is a hop further down.
I had also cut a validator's links from 32 to 16, to save statuses. That was needless, because standbys avoid a validator whose place is taken, so it has one or two links in a settled tree.

With a thinner top, pausing the first 1,000 of 4,000 read nodes silenced a few others for up to 1.8 s: they knew almost only paused nodes, and dialled too slowly
to get through them. Abandoned nodes now dial every 80 ms, not 200. The burst with 4,000 then gave 716 ms.

## Validators that keep falling behind

Each read node remembers an upstream that was late, but that did not stop the flapping: another read node took the free place as soon as the validator looked well.
With four validators that were 300 ms late for one second in three, that happened 10 and 11 times in five rounds. A validator cannot easily tell its own lateness from the chain's,
but it does know when its follower has left. It now takes only nodes in need for 30 s after that.

## The burst of restarts, and what still fails

An independent review measured silences of 1,055 to 2,166 ms in `scenarios/reader-burst.json`, against a limit of 700. The cause is that the machine runs out of processors. The 340 nodes
need about 18 cores when nothing happens, and 75 resumed or 50 restarted read nodes add many seconds of work at once. The old code gave 445 ms on a quiet 32-core machine, and 1,489 on 16 of its cores.

Two things in the read nodes made that worse, and both are changed. Starting and catching up competed on equal terms with the nodes that were current, and now run at a lower priority. And every
needless move lengthened the timeout without limit, so a real failure during a busy spell waited: in the simulation for 787 and 907 ms, and with the limit for 407 and 378.
A quarter of the scenario on four cores, three times, had 0, 153 and 9,640 purchases refused with both changes, and 61, 4,125 and 17,032 without. The runs' noise was as large as that gain.

**The limit is still missed when the machine has other work.** These are all the full runs on 32 cores, none of them on an idle machine:

| version | longest silence | the load generator's own longest lag |
|---|---|---|
| before | 445 | 24 |
| with races, and subflows opened by lateness | 1,489 | 487 |
| with races | 423 | 82 |
| with both changes, beside simulations and other measurements | 1,803, 1,144, 1,296, 898 | 575, 356, 403, 524 |

The generator times the silences, so its lag is part of them. The third standby, the acknowledgements, and serving the followers that validators no longer take also made a read node dearer: 11 to 12 µs a
payment at 2,500 a second, from 9.7. Its profile is flat, with 28% in system calls and 15% in checking certificates.

## Not passing a partial block on before executing it

A read node could relay after checking only the signature, the link and the receipts root. In a profile of `BenchmarkFollow`, decoding and that root take 0.64 µs a payment, and executing and adopting
0.77. So it would save 1.9 ms a hop at 25,000 a second, or under 4 ms on the deepest path among 300 read nodes. In return, a proposer that signed a false outcome could get it relayed by honest
nodes, whose followers would drop them as liars, all the way down the tree. Telling the two kinds of lie apart needs another rule, which is not worth 4 ms. At 100,000 a second the saving is four times that, and worth another look.

## Why catching up became slower

After these changes, wiped read nodes in `reader-burst` took 4.0 to 4.6 s to be current instead of 2.2, and paused ones 1.6 to 2.5 s instead of 0.65.
To find the cause without filling the machine, I ran 10 validators and 200 read nodes at 2,500 a second on 32 cores, paused 50 read nodes for 4 s, and later wiped 50. Two runs each, in ms:

| version | paused ones current after | wiped ones | silence at the others | a read node's µs a payment |
|---|---|---|---|---|
| 2e989bc | 361, 320 | 1,257, 1,154 | 341, 332 | 14.6, 13.1 |
| ab1bba7 | 538, 480 | 2,142, 1,622 | 272, 226 | 16.9, 16.2 |
| the same, at the normal priority | 653, 481 | 1,850, 1,291 | 477, 311 | 16.4, 15.2 |
| the same, reusing threads of low priority | 705, 530 | 1,664, 1,520 | 259, 267 | 15.9, 15.0 |

The lower priority explains about half of the wiped nodes' delay here, and buys the shorter silence. It does not explain the paused nodes' 150 to 200 ms,
which I did not trace. I had suspected the thread that is started for each old partial block, but reusing threads changed little.

The fuller the machine, the more a lower priority costs, and nothing bounded that. Beside busy loops on two cores, a wiped read node needed 11.4 s, and in one
starved test a read node was not current after two minutes. So a node now gives way only for the first 1.5 s. The run of 11.4 s then took 4.5 s (one run each).
The lower priority was [later removed](unproven-mechanisms.md#a-lower-priority-for-catching-up).

## The burst again

`reader-burst` later gave 1,058 to 1,205 ms, where 1839109 had met the limit. I suspected the bound of 1.5 s above, because the worst seconds begin just as it ends. That was wrong:
with a bound of 5 s the silence was 1,511 / 747 / 1,835 ms, against 1,226 / 1,251 / 1,395 in alternating runs, so the bound stays.

The machine is nearly full. In those runs a validator used 125 µs of processor time a payment and a read node 17, which at 2,500 a second is 12.5 cores for each kind, without the load generator.
A wiped read node needs about 0.4 s of processor time to be current, and fifty of them want it at once.

A profile did find one new cost. A read node hashes every account for a checkpoint, and always made its first within 30 s. That was a third of ten seconds' profile. It now waits until there has been a payment for every four accounts.
The runs above have that change, so it was not enough. At 20,000 payments a second a read node cost 3.7 / 4.3 / 3.7 µs a payment before it, and 3.4 / 3.7 / 3.2 at 2e989bc (alternating runs on a busy machine).
