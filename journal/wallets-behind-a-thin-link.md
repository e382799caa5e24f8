# Wallets behind a thin link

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

## What is left

A wallet that fetches its proof from afar takes 2.5 KB. A thousand of them a second need 20 Mbit/s, so no rule of theirs can fit them into 5. They would have to get their proofs from the region's own read node, whose stream takes 25 bytes a receipt.
That needs a stale node that forwards sends and keeps its wallets, which was not built. The load's own wallets fetch no proofs, and so understate this.

The simulator now charges for receipts in answers, and with `--go-client-percent` for questions and proofs. It has none of the load's own questions. Over three seeds, before read nodes had two parents, the region's p99 was 853 to 1,253 ms without proofs, 1,015 to 1,402 with a tenth, and 8,441 to 9,962 with three tenths.
