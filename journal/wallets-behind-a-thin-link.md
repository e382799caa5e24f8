# Wallets behind a thin link

> Area: clients. Free hedges, and not questions, began the collapse. A payment fetches one proof, compressed, at its nearest read node.

Ten validators carry 5,000 payments a second, and one region's link shrinks to 5 Mbit/s for 15 s. Its shops' median was 4.6 s, 1,433 purchases were never paid, and its read node was stale for 17 s.
The wallets' questions were the suspect, since a load without them did well.

## The trace

Counting the bytes that entered the region, by kind and by second, and then the clients' history, showed three causes. The link carries 625 KB a second. With one parent the read node needs about 150.

1. **Hedges into the client's own queue.** The queue delays every acceptance by over 100 ms, so every node seems dead, and leaving a dead node is free. One purchase went to four validators in 700 ms.
   A validator answers a purchase that it has locked with the whole receipt. At 1,200 such answers a second, the link was full for seconds. This, and not the questions, began the collapse: without any question, clients still took 450 KB a second for the first 3 s.
2. **Questions to far nodes** then kept it full, with 200 to 370 KB a second.
3. **Proofs.** `Pay` to `final` fetched one of 2.0 KB for the provisional receipt, another whenever its hold of 500 ms ran out, and the final one of 4.5 KB.

The first guess was the shop's own subscription at a far node. In the traced runs that took under 200 KB a second, and mostly 7.

| option | result |
|---|---|
| **Late acceptances from two nodes raise the limits at once** | Chosen. Added last of the first five, it took the region's median from 620 to 177 ms, in one run each of a squeeze of 11 s. |
| **One proof, and one wait for it** | Chosen. The node's word stops a hedge, once for each send, and only for 1.5 s. |
| **Compress locked and final proofs** | Chosen. 4,523 bytes become 1,841 in 31 µs, and with 40 validators 6,889 become 2,936 in 54. A provisional proof stays as it is, since a shopper waits for it. |
| The load keeps one question open, at the site's own node while that is late, and few at far nodes | Chosen. One open question alone left a median of 4.0 s and 471 unpaid. |
| A subscriber that does not catch up returns sooner | Kept, though the trace then showed another cause. It was not measured by itself. |
| A binary proof | Not built. It would need a second decoder of headers in the SDK, to save little more. |
| The WebSocket's own compression | Not built. Browsers would then compress every send, and the node would have to inflate those. |

## Results

These are real processes on four cores of a busy machine, so the other regions' waits varied too. All but the first row also have two parents for each read node.

| | the region's median, ms | never paid | its read node's longest stale time, s |
|---|---|---|---|
| before | 4,638 | 1,433 | 17.3 |
| while the load could still have 128 questions open at each far node | 198 / **4,230** | 0 / **1,738** | 2.7 / **16.2** |
| with one | 177 / 169 / 175 | 0 | 2.4 / under 2 / 2.6 |
| that, and the Go client pays a tenth | **6,464 / 5,105** | 0 | **18 / 16.8** |

The region's p99 stays at 1.0 to 1.8 s. **With the Go client the aim of 300 ms is missed.** In traced runs its answers took 200 to 270 KB a second, acceptances up to 110 and the validators 60. That leaves the read node too little to catch up.
Part of the gain without it comes from the load's own questions, which no real wallet asks in that form.

## Proofs from the nearest read node

A wallet that fetches its proof from afar takes 2.5 KB. A thousand of them a second need 20 Mbit/s, so no rule can fit them into 5. They have to get their proofs from the region's own read node, whose stream takes 25 bytes a receipt.
The trap is that this node goes stale as the link shrinks, every wallet leaves it, and their proofs then keep it stale. So the question is how a wallet tells that from a read node that is simply cut off.

| option | result |
|---|---|
| **The send's answer came 80 ms later than the read node's status** | Chosen, as `retry.Nearby`. A wallet with no history can measure it. As with any control by delay, wallets yield while the link has a queue, and a stream that is catching up keeps one there. |
| The node says that its link is thin | Not built. It changes `as_of` in three encodings, and the wallet may not be behind that link. |
| Stay at any stale node that advances | Not built. Every wallet of a read node that is cut off would lose 3 s. |
| Share a certificate among a client's proofs | Not built. It would flatter the load, whose few clients pay often. |

Only the questions stay. Sends still go wherever they are accepted, since an acceptance takes 30 bytes. A test found that a purchase which left its read node was hedged at once, because the limit for its receipt had long passed. That limit now begins afresh.

The load's Go clients listed only validators, and so could not use the rule. They now have their site's read node second. The load's and the simulator's own wallets run `retry.Nearby` too, and the former lost the rule of one open question at a far node.

These are real processes, in alternate runs on a quiet 32-core machine, with eight cores for each of four networks at once. The scenario is the one above. Each cell has the region's median in ms, in three runs.

| the Go client pays | before | after |
|---|---|---|
| nothing | 171 / 428 / 170 | 177 / 172 / 212 |
| a tenth | 3,301 / 3,707 / 3,060, and beside those 4,421 / 3,874 / 4,583 | **169 / 184 / 191** |
| a tenth, with the load's old rule for its own questions | | 186 / 366 / 213 |
| half | 6,039 / 4,770 / 5,443 | **4,492** / 212 / **502** |

No purchase went unpaid afterwards, against up to 84 with a tenth and 697 with half. With a tenth, the region's p99 fell from 7 to 15 s to 2.5 to 3.8. Without the Go client it rose, from 1.4 to 2.2 s to 2.2 to 2.6.
Up to 85 verdicts were late in a run, and up to 155 before. In the simulator, with five validators, 3 Mbit/s and a proof for every purchase, six seeds' medians went from 1,390 to 5,620 ms to 174, 178, 179, 191, 434 and 4,397.

## Other seeds

The simulator's test of a thin region, which has no proofs, missed in 10 of 24 seeds. Counting the bytes that entered the region showed that validators which had backed off still took 300 to 400 KB a second of 625.
A full link delays everything by the same 100 ms, so they took it for a longer route, saw no queue, and fetched history. Our first guess, that the fetcher ignores the pause, was wrong.

| each row adds to the one above | seeds of 24 that miss |
|---|---|
| before | 10 |
| the wallets' new rule | 9 |
| **a validator that has backed off keeps its routes** | 6 |
| shops never leave the region, as a bound on what a rule for them could gain | 5, of which 2 for late shops |

## What is left

- **The first seconds.** One seed in four still misses. In some, far shops take 200 KB a second without finishing one event, or the backoff ends while the link is full. In others a validator refuses just after the link is back.
- **Smaller links.** On three busy cores, with five validators, 2.5 Mbit/s and a fifth by the Go client, the median was 243 and 4,163 ms, against 2,824 and 669 before. At 1.5 Mbit/s it was 5 to 6 s either way.
- **Tills** ask two nodes, and leave a stale one. With one read node in the region, each sale still fetches a proof from afar. The Java till has no such rule either.

## Twelve runs of each

Ten validators carried 5,000 a second with shipped clients, while region 4 had 5 Mbit/s for 15 s. Three runs of 43d903e4 had no violation and three of a7745df4 all had, so we took it for a regression. A bisection blamed f6340175, which widens the datagram windows.
Then each pair below ran in turn on 32 cores, three times four at once. Other tenants took 0.1 to 5% of the time, but for four runs of each pair's first commit, at 17 to 20%.

| | runs with a violation | with a send that got no reply | with the region's median over 300 ms |
|---|---|---|---|
| 43d903e4 | 9 | 0 | 5 |
| f93d2880 | 7 | 2 | 3 |
| f93d2880 | 9 | 2 | 4 |
| the same without the wider windows | 7 | 2 | 5 |

So both guesses were wrong: the late verdicts are older, and three runs cannot judge this scenario. The region either keeps up, with a median near 170 ms, or its read node stays seconds behind for the whole squeeze. What tips it is not traced.
The sends without a reply were new. We suspected a lane that stays open while it trails, but [two timeouts raced](refusals-on-slow-hosts.md#sends-without-a-reply).

## What was open at commit 55fcbc4c

Wallets behind a thin link list no read node of their region, or tills ask a far node. Each proof takes 2.5 KB. Once those fill the link, the region's read node falls behind, and its shops wait for seconds. So it can when half of the wallets fetch proofs as the link shrinks. Shown by `thin-region.json`, with `--go-client-percent 50`.
