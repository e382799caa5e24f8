# Three versions and CometBFT on one machine

> Area: speed. 0.2, 0.1, the first working version and CometBFT in one sitting.

**The question.** How much more do 40 validators carry on 32 cores than in 0.1.0 and in the first working version, and is it four times CometBFT's rate?

## Without AVX-512

An AMD Zen 3 ran three rounds in one sitting, each with CometBFT, 248c536e, 4fdb37c and 63cea67a. Every run took 10 s, and a ladder of rates stopped at its first miss.
Other tenants took 25 s of processor time from CometBFT's first run. No Kestrel history had a violation. CometBFT's benchmark checks none.

    kestrel bench --validators 40 --readers 5 --accounts 3000000 --rate R --duration 10s

CometBFT had the [same settings as before](performance-before-0.2.md#beside-cometbft). Waits are in milliseconds. *Lost* is refused, dropped or unanswered, and *never* means that over 1% were.

| program | offered | final p99 | paid p99 | lost | a validator's µs |
|---|---|---|---|---|---|
| 63cea67a | 6,000 | 533 / 531 / 535 | 133 / 131 / 133 | 0 | 74.2 / 71.9 / 74.5 |
| | 14,000 | 566 / 557 / 557 | 218 / 193 / 216 | 0 | 44.4 / 43.4 / 43.4 |
| | 16,000 | 568 / 552 / 566 | 250 / 225 / 242 | 0 | 40.4 / 39.3 / 39.6 |
| | 18,000 | 606 / 579 / 594 | 298 / 269 / 281 | 0 | 37.5 / 36.4 / 36.2 |
| | 20,000 | 669 / 643 / 653 | 382 / 313 / 314 | 0 | 34.8 / 33.9 / 33.8 |
| | 24,000 | 907 / 708 / 758 | 648 / 433 / 520 | 0 | 30.3 / 29.7 / 29.9 |
| 248c536e | 6,000 | 539 / 537 / 537 | 155 / 150 / 150 | 0 | 87.1 / 84.5 / 84.3 |
| | 12,000 | 834 / 594 / 615 | 557 / 273 / 292 | 0 | 57.7 / 56.4 / 55.9 |
| | 14,000 | never / 672 / 742 | never / 416 / 395 | 5,153 / 0 / 0 | 52.9 / 50.9 / 51.1 |
| | 16,000 | - / 861 / never | - / 606 / never | - / 0 / 2,079 | - / 45.9 / 46.7 |
| 4fdb37c | 6,000 | 550 / 550 / 550 | 154 / 150 / 148 | 0 | 91.7 / 89.8 / 89.8 |
| | 12,000 | 638 / 603 / 610 | 312 / 283 / 264 | 0 | 54.7 / 54.5 / 55.0 |
| | 14,000 | never / 669 / 669 | never / 416 / 360 | 2,999 / 0 / 619 | 50.0 / 49.2 / 49.3 |
| | 16,000 | - / never / - | - / never / - | - / 2,395 / - | - / 44.6 / - |
| CometBFT | 6,000 | 1,184 / 743 / 774 | | 0 | 100.4 / 86.7 / 88.7 |
| | 7,000 | - / 831 / 803 | | 0 | - / 80.3 / 82.2 |
| | 8,000 | - / 951 / 949 | | 0 | - / 78.2 / 78.0 |

Neither 63cea67a nor CometBFT was tried higher, although CometBFT was within 50 ms of its limit. Each commit used its own load, which shares the processors, so a part of the gain is a cheaper load.
The new load also times an event on its arrival, before its own bookkeeping. A validator's peak memory rose from 344 to 407 MiB at 14,000 a second.

| 4 validators, 5 read nodes, --regions | paid p50 | paid p99 | final p99 | lost | validator µs | read node µs |
|---|---|---|---|---|---|---|
| 63cea67a, 100,000 a second, plain, with the bench's reserve-memory | 127/123/123 | 197 / 194 / 194 | 584 / 582 / 582 | 0 | 31.4/30.5/30.1 | 2.6/2.5/2.5 |
| 63cea67a, bursty 25,000 | 116/111/112 | 183 / 178 / 192 | 582 / 579 / 568 | 0 | 35.2/34.2/35.8 | 4.2/4.0/4.2 |
| 248c536e, the same traces | 132/131/128 | 351 / 366 / 409 | 691 / 640 / 683 | 0 | 47.9/49.0/46.5 | 4.9/5.1/4.7 |

In the bursty traces half of the traffic takes one lane, and 2,500 purchases come at once in each second.

## With AVX-512 IFMA

An otherwise idle 32-core AMD Zen 5 ran 63cea67a and CometBFT in turn, in two sittings a quarter of an hour apart. The first run at 34,000 and the one at 9,000 were in the first sitting, as were 28,000 and 40,000.

| program | offered | final p99 | paid p99 | lost |
|---|---|---|---|---|
| 63cea67a | 28,000 | 661 | 335 | 0 |
| | 34,000 | 821 / 633 / 601 | 568 / 351 / 283 | 0 |
| | 40,000 | never | never | 40,366 |
| CometBFT | 7,000 | 847 | | 0 |
| | 8,000 | 1,189 / 1,056 / 1,074 | | 0 |
| | 9,000 | 1,635 | | 0 |
