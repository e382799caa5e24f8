# What stolen time did on hosts, and what it did not

> Area: speed. Why cards collapsed on hosts; choosing a successor by how fast it follows; short steps for a slow loop.

[The first runs of version 5 on hosts](version-5-on-hosts.md) had a collapse with cards, 35,760 dropped sends, a ramp that ended half idle, and a proposer that made 1% of a run late.
A quarter to a half of the hosts lost 25 to 60% of their time, so we blamed that for all four. It explains two. The evidence is each node's trace of waits, and its metrics of every second.

## Cards: a sub-block was too large for datagrams

The 573,000 refusals came from healthy validators with busy lanes, whose sub-blocks were 60 to 200 ms late. Our guesses were relays on slow hosts, and then congestion windows that stalls had cut.
A table of every sub-block's arrival at every validator fitted neither. About every second sub-block of a busy lane was 300 to 900 ms late at all distant sites at once, whatever its relay, and the ones between them were on time.

They differed in size. A lane cut at 256 payments, which was chosen so that plain ones fit a datagram message of 65,535 bytes. So many cards do not, and a larger message takes the bulk TCP connection.

| in the first second of `cards` | by UDP | by TCP | peers that got over 60 KB by TCP |
|---|---|---|---|
| v26 | 24 MB | 24 MB | 38 |
| v12 | 20 MB | 36 MB | 38 |
| v6 in `retail`, at its busiest | 98 MB | 0 | 0 |

The five healthy validators of the west coast lacked those sub-blocks, and fell up to 6 s behind. They then fetched history over the same kind of connection, and needed 16 to 21 s to return.
With the hosts that were really slow, that left hardly more than a majority current, so one late path was enough to make a lane look late.

**A lane now also cuts at 64,000 bytes.** It encodes each payment once more to know its size. Sales with many parts and refunds with proofs could do the same as cards.
The simulator's scenarios have only plain payments, and a devnet's TCP has no distance to start slowly over, so neither could have shown it.
In the next run on hosts, v1 and v12 sent under 1 MB a second by TCP. No send was dropped or refused as `overloaded`, and the p99 was 472 ms. That run also had other changes, and all its hosts of load.

## The drops were void captures

`retail`, `stalls` and even the overloaded ramp dropped no send at all, on the same hosts. In `cards` the drops went on for eight seconds after the load had ended, on an idle chain.
The load sends a capture 1.5 to 4 s after its hold is due, whether or not that was placed. A capture that overtakes its hold is void, its verdict is `dropped`, and it is sent again until the hold's id expires.

One host of load never started, so about 4,000 holds were never sent. Hosts share a site's purchases by payee, and the four that had the missing host's payees at the other sites had 27,324 of the drops, at a steady rate.
The other 8,400 came in the seconds in which holds were being refused. The chain of that run was not copied, so this is inference. The report now counts such sends apart, and the next run had none.

## The ramp went at the pace of its fastest majority

At 400,000 a second, 18 validators had a median backlog under 100 ms, and 19 had one from 179 ms to 10 s. The 21st best had 166, just over admission's target, and it stalled for 16% of its time.
Every lock needs that one. The best 18 were half idle because a chain cannot use them without it. We changed nothing for this.

## A proposer that grows slow

Of 220 turns in `retail`, `stalls` and the ramp's first 30 s, five had a partial block over 80 ms late through their own proposer. All five were late from their first. Four caught up by themselves within two or three beats, and only v37 stayed slow.
So **handing on a turn in mid-block** would have helped once, by about four beats, and in the other four would have added an election of over 100 ms. It is still not built.

But v37 had shown it beforehand. It finished the last three partial blocks of its predecessor 100, 155 and 117 ms after they left, against 30 to 50 before, while its averages of stalls and backlog still looked well.
We replayed that test for every validator that did not limp, at every handover, leaving out the time for syncs:

| in the last two partial blocks that the proposer could know of | candidates | would have begun over 80 ms late |
|---|---|---|
| over 40 ms slower than the median, beyond the distance | 115 | 21 |
| the others | 4,848 | 13 |

**So a proposer now times each peer's word that it has synced,** and passes over such a one. That costs 2% of the candidates a turn, and needs no message.

In the simulator, ten validators carried 3,000 payments a second, and the named successor's execution fell to the pace of the chain. Each cell is of 12 seeds.

| it grew slow after part | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| it still got its turn: before | 4 | 7 | 12 | 12 |
| after | 0 | 0 | 3 | 12 |

A run in which it did had a worst second of 500 to 1,000 ms, and the others 190 to 340. A host that grows slow in the last 200 ms before its turn, or during it, still costs that.

## A slow loop took ever longer steps

Purchases at a slow lane waited 180 to 680 ms for their acceptance, and slow validators took steps of up to 750 ms. A step executed every partial block that had come during the one before.
So a validator only 13% slower than the chain went from steps of 100 ms to 600 within four seconds. Its door and its peers waited for each, and it called itself `slow` only once it was 450 ms behind.

In the same simulated network, three validators' execution became slower than the chain. These are the p99 of 'paid' in seeds 1 to 3:

| it needs, for a beat's payments | 113 ms | 200 ms |
|---|---|---|
| before | 504, 436, 514 | 317, 320, 839 and 348 refusals |
| a step begins no partial block after 50 ms of execution | 289, 234, 265 | 345, 246, 330 |
| **and such a validator says `slow` once a majority is ahead** | 225, 202, 200 | 216, 206, 269 |

No send was dropped. At 400 ms a beat, lanes still refused 21 to 161 sends as `cut_off` with the second row's rule. We did not trace those.

Saying `slow` for long steps alone gave 197, 193 and 197. We did not keep that, because near the chain's capacity every validator would say so.

A later run of `stalls` on hosts, without these two rules, still had 5,992 sends refused as `overloaded` and 99 as `cut_off`. Three validators gave the former, and the two with nearly all of them had just fallen a second behind.
Long steps are the suspect, but that run kept no trace of them.

**A wrong lead.** The first of these runs dropped up to 98 sends. At 3,000 a second the meter of execution sees too few payments to believe them, so the lane did not cut before a long step.
That takes a host on which 300 payments need most of a second. The runs above scale the meter's sample to the load.

**Not built: shedding work.** A validator that trails hovers about 16 partial blocks behind. Nearer, it is sent sub-blocks and spends its time on their signatures, and further off it gets only receipts.
It could stay nearer on receipts alone, but could then not vote either, and its wallets and read nodes have left it anyway.

**A bug on the way.** Since lanes go by a majority's locks, the lack of any such word counted as a lock at the process's start, which opened the lane for 900 ms.
Seed 30 of `storm-anchors` found it: a successor accepted a payment before its first block.

## What was open at commit 55fcbc4c

A host grows slow during its turn as proposer, or just before. Every payment is late for up to a second. Shown by `TestKnownIssueAProposerThatGrowsSlowAsItsTurnBeginsDelaysEveryone`.
