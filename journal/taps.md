# Every aim for a tap, in both libraries

> Area: clients. Every aim for a tap, measured with both libraries; the price of a proof; faster heartbeats.

The published waits came from clients that are always connected. [A script](../internal/lab/bench/README.md#timing-taps) now times whole sales by processes that are new or idle, with either library.
It showed four misses. [The first tap](first-tap.md) has its own entry.

## Results

Times are medians of 21 sales, in ms to a provisional receipt. Triples are three runs on a 32-core AMD EPYC, alternating with the commit before these changes.
Eight devnets ran there at once, on four cores each, and the host withheld a sixth to a third of the processors' time. Figures marked † come from a shared machine instead.

| row | aim | Go before | Go | SDK before | SDK |
|---|---|---|---|---|---|
| connected, at the till | | 89 / 84 / 79 | 96 / 98 / 81 | 126 / 116 / 102 | 91 / 102 / 79 |
| idle | | 107 / 91 / 88 | 93 / 92 / 81 | 117 / 116 / 99 | 100 / 112 / 111 |
| new | | 103 / 114 / 90 | 99 / 97 / 93 | 270 / 224 / 177 | 189 / 157 / 159 |
| idle: what a silent node adds | 150 | 227 / 230 / 229 | 149 / 137 / 136 | 121 / 153 | 105 / 82 / 98 |
| new: the same | 150 | 91 / 76 / 92 | 97 / 102 / 105 | 102† | not repeated |
| first tap, at the till | | 410 / 348 / 340 | 285 / 289 / 261 | 415 / 396 | 303 / 288 / 295 |
| first tap, at the wallet | 300 | 446 / 400 / 380 | **333 / 323 / 317** | 500 / 487 | **371 / 349 / 356** |
| the same† | 300 | 346 | 282 / 290 / 289 / 276 | 415 | **327 / 324** / 300 |
| a quiet subscription's node freezes, and another client made the request | 600 | 1,350 by its rule | 453 / 461 / 428, at worst 578 | the same | 463†, at worst **633** |
| 10,000 `pay` calls, 1,000 at once, at a public node | 10 s | cut off with its run at 48 s | 9.2 / 10.0 / 9.4 s | the same | **14.2 / 11.8 / 12.0 s** |
| taps beside those | normal | | 117 / 103 / 89, at worst 277 | | 107 / 96 / 99, at worst 215 |

Where there are two figures, a run ended before that row. A Go wallet that calls `Connect` and `PayRequest` in place of `Tap` still took **388 / 380 / 373**.
These rows were measured earlier, and not again:

| row | aim | Go | SDK |
|---|---|---|---|
| [1,000 sales a second](looking-requests-up.md) | a p99 of 300 | 127 / 125 / 127 | not measured at that rate |
| [four of eight read nodes freeze](silent-nodes.md) | 600 | 316 | 320 |
| [the till hears of a decline](looking-requests-up.md) | 300 | not timed | 42 to 99 |
| [10,000 calls at once, without limits](payouts.md) | all paid | | all, in 8.5 and 8.9 s |
| [a payout of 10,000 at a public node](payouts.md) | 10 s | 7.8 s, beside taps of 94 ms | 8.4 s |

## An idle till, and then an idle wallet

Each lost a head start of 100 ms to the same silent node. The question for the time now has 50 ms. Dials keep 100, since a shorter one would open a third connection on every slow link.
Letting Go's `NewRequest` go on without the answer was not built, because a cold start can move the chain's time.

## A quiet subscription that knows of no sale

The client now asks after 450 ms of silence, and the node sends a heartbeat within 400, so a node that is well is still not asked. An idle subscription gets about three writes a second in place of one.
What that costs a node with many thousands of them was not measured. Polling alone would cost two calls a second, which is what a node of 248c536e now gets.

## The price of a proof

A `Pay` that ends final makes a send and asks for two proofs. A loop that overran the rate was put off, its receipts aged, and their proofs then cost 50 calls each, so it could not catch up.

| a proof counts as | 10,000 `Pay` calls in Go† |
|---|---|
| 4 calls, for a second | 330 a second, with 200 at once |
| 1, for a second | 10.0 s with 500 at once, which stay under the rate. With 1,000, unfinished when a run of 30 s ended |
| 1, for 5 s | With 2,000, the last ones got 70 proofs a second, and were unfinished after 14 s |
| **1, for a purchase's life of 10 s** | 10.1 s with 500, and 8.8 s with 2,000 |

The price: one address can ask a public node for 2,500 recent proofs a second, where it got 1,000. The loop of 2,000 took a whole core of the read node, and that of 500 two fifths of one.
With all 10,000 at once, some purchases expire unpaid. A queue in the client would cure that, and was not built.
