# Listening at two nodes

> Area: clients. A till takes the first of two proofs. A subscriber keeps a standby without receipts, and moves on lateness.

A read node that lost half of its time stayed current, so its shops stayed with it. A subscriber moved only after 220 ms of silence, and a till only when a status was overdue.
With five of ten read nodes and two validators stopped for about 10 ms at a time, the p99 of 'paid' doubled. In the simulator, shops still waited over 400 ms seven seconds after their node had grown 300 ms late.

| option | result |
|---|---|
| **A till asks two nodes, and takes the first proof** | Chosen. A proof speaks for itself, so there is nothing to merge. In the recorded cases a node that freezes at the tap costs nothing, where 400 ms were allowed. |
| A subscriber merges two full streams | Not built. Two nodes order locks and partial blocks differently, so the cursor of one would repeat or skip the other's events after a restart. It would also double the receipts on a thin link. |
| **A subscriber keeps a standby without receipts, and moves on lateness** | Chosen. What it shows still comes from one node and one cursor at a time, so a move can no more cause a gap or a silent rollback than before. A stall that begins now still costs up to 120 ms. |
| Shorter silences | Not built. A silence cannot tell a slow node from a slow chain, and a steadily late node has none. |
| Only the node's own word that it is slow | Built beside it. A node cannot see a slow way to its clients. |

The standby must be near, or the move gains little. The benchmark's shops used to list a node of the next region second, and now list a neighbour. That is part of the figures below.

## What it gains

Five validators and ten read nodes in five regions, on 32 cores of an AMD EPYC. The retail mix at 60,000 a second for 15 s, with bursts of 2,500, a busy shop of 0.3 and seed 23. Read nodes 0 to 4 lose 55% of their time, and two validators 50 and 30%.
The runs alternate. Neither commit yet had two parents, or a node that called itself slow.

| 'paid', ms | median | p99 |
|---|---|---|
| before (e8d45668), disturbed | 226 / 211 / 218 | 502 / 661 / 773 |
| after (2da84149), disturbed | 212 / 189 / 198 | **533** / 381 / 387 |
| after, quiet | 177 / 170 / 172 | 273 / 265 / 261 |

So by itself it comes to 1.4 to 2.0 times the quiet p99, and not to 1.2. The validators still stalled.

## What it costs

400 subscribers of one account each, on an idle chain and a shared machine, for 5 s. Each figure is for one subscriber, and from one run.

| | bytes a second from the standby | at the second node, µs a second | at the client, µs a second |
|---|---|---|---|
| an ordinary subscription | 5,800 | 300 | 630, beside 800 |
| a quiet one | 660 | 90 | 110, beside 120 |

So a small shop's cost about doubles, and a busy one's hardly changes. A till holds a second connection, and each sale takes a second proof of 2 KB. Only the first to arrive is verified.

## Wrong guesses

- The lateness of one partial block was to be enough. But a proposer that dies may have given its last to one subtree only. All shops would rush there, to be shown receipts that are then revoked. So one partial block counts for 100 ms at most.
- In a browser a large event looks like lateness against a standby without receipts, at every node. A move that brought nothing now counts as a silence does, and doubles the waits.
- The compact encoding has no room for the word `slow`, and clients of 0.3.0 refuse an unknown value. So one acceptance in 100 ms goes as JSON.

## A new client's first tap

`Tap` signs for the last receipt's lane before it connects. If that validator had frozen, the client lost 100 ms in the race to connect, sent through the winner to the frozen lane, and waited 250 ms more for a hedge.
It now signs for the winner's lane at once. On a virtual clock, without distances, a test holds the whole tap to 200 ms. That was not timed on real processes.
