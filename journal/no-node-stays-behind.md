# No node stays behind: the tables before and after

> Area: speed. Forty validators on shared hosts, in three sittings. Retail keeps 300 ms at 100,000 a second where no host loses much over a third of its time, and not at 150,000.

## The questions

Only hosts can answer these: do validators that lose half of their time still trail by seconds? What rate of retail payments keeps 300 ms? How long does a power cut cost, and do 200 read nodes keep up when a proposer dies?
The smallest set has a host for each of 40 validators and ten read nodes, and 12 for the load. The ramp has 20 hosts of load, except at 271274e4, and 200 read nodes share 25 hosts.

    kestrel hosts plan run1 --hosts hosts.txt --scenario scenarios/hosts/NAME.json --map maps/north-america.json --distances real --network-faults real --patience 10s

Each host had eight EPYC cores. The delays were real, packets had 9,000 bytes, and the network was a tunnel on the hosts' own cores. The clocks were set alike before each run. A power cut was emulated, so the page cache stayed.
No run or host is left out. [results/hosts](results/hosts) has the reports of the earlier commits, and [the manual's folder](../docs/results/hosts) those of 07b9f820.

| sitting | commits | processors | the median host lost | the worst |
|---|---|---|---|---|
| first | 271274e4, before any change | with IFMA, where we looked | 10 to 13% | 50 to 60% |
| second | 46a350f8, with the first changes | as quick | 9 to 18% | 60 to 69% |
| third | 07b9f820 and the release 43d903e4, in turn | **without AVX-512** in all 12 that we looked at | 1 to 9% | 6 to 52% |

**Only the third sitting compares two commits on the same hosts.** Its hosts were slower and much calmer, so it does not show the final code on hosts that lose half of their time.
From 46a350f8 on, the load's wallets also fetch the proofs of declines and expiries.

## The main job: retail at 100,000 a second, for 40 s

The limit counts half a round trip for each leg from the wallet to its lane, the proposer and the shop, the wait for the beat, and no work. That is 88 ms at the median and 168 at p99.

| | hosts that lost over 15%; the worst | 'paid': median | p99 | over the limit | the worst site | a validator's µs; a read node's | the strict check |
|---|---|---|---|---|---|---|---|
| 271274e4 | 21; 50% | 133 | 232 | 1.4 | 255 | 22.1; 10.6 | passed |
| 46a350f8 | 21; 68% | 139 | **376** | 2.2 | **419** | 22.4; 9.8 | 142 `behind` |
| 43d903e4 | 10; 42% | 143 | 255 | 1.5 | **1,190** | 33.6; 13.4 | 3,683 `cut_off`, 23 `behind` |
| | 4; 29% | 144 | 248 | 1.5 | 273 | 34.2; 13.0 | passed |
| 07b9f820 | 18; 36% | 149 | 269 | 1.6 | 283 | 33.8; 12.0 | passed |
| | 3; 23% | 134 | 219 | 1.3 | 245 | 32.2; 10.9 | passed |
| | 4; 20% | 135 | 241 | 1.4 | 294 | 31.9; 11.0 | passed |

| ms from a beat until it is shown, as median; p99 of the beats | half | 90% | the last |
|---|---|---|---|
| validators: the limit | 12; 31 | 31; 39 | 37; 43 |
| 271274e4 | 24; 63 | 58; 138 | 231; 753 |
| 46a350f8 | 25; 48 | 60; 146 | **6,224; 9,663** |
| 07b9f820 | 30; 49 | 52; 156 | 109; 858 |
| | 26; 46 | 44; 69 | 53; 187 |
| | 27; 47 | 44; 119 | 50; 131 |
| read nodes: the limit | 15; 31 | 31; 39 | 31; 39 |
| 271274e4 | 35; 70 | 59; 130 | 86; 343 |
| 46a350f8 | 32; 51 | 51; 159 | 84; 585 |
| 07b9f820 | 39; 58 | 56; 95 | 65; 160 |
| | 32; 51 | 49; 70 | 51; 74 |
| | 32; 54 | 49; 104 | 52; 133 |

The next two tables have the first sitting's run, and the most disturbed of 07b9f820.

| a purchase's steps in ms, as the mean; the mean of the slowest 1% | 271274e4 | 07b9f820 | what it is |
|---|---|---|---|
| until it is sent | 1; 4 | 2; 10 | the load |
| until it is accepted | 18; 96 | 21; 84 | distance, and a slow lane |
| its cut, and to the proposer | 22; 23 | 24; 20 | distance |
| the proposer checks and executes | 5; 6 | 8; 11 | computing |
| waiting for the beat | 46; 68 | 46; 75 | by design |
| to the shop's validator and read node | 24; 33 | 25; 35 | distance |
| those two decode and execute | 7; 10 | 9; 11 | computing |
| to the shop | 12; 31 | 15; 62 | distance, a slow read node, and 2; 5 of the load's |
| all | 135; 272 | 150; 305 | |

| % of the median host's cores, over the whole run | computing | kernel, mostly sending | disk | stolen | idle |
|---|---|---|---|---|---|
| validators: 271274e4 | 22 | 12 | 0 | 10 | about 55 |
| 07b9f820 | 36 | 14 | 0 | 4 | 40 |
| read nodes: 271274e4 | 10 | 5 | 0 | 10 | about 75 |
| 07b9f820 | 12 | 7 | 0 | 13 | 67 |

An idle node waits for the next sub-block or beat. **The last ones were slower machines.** At 271274e4, one that lost 50% was last for 40% of the beats. At 46a350f8, one that lost 68% was last for 98%, which led to [a further fix](shedding-signatures.md#on-hosts) that hosts as bad have not seen.
At 07b9f820, four that lost 21 to 31% were last for half. None had more work or a fault. [The load's own delay](the-loads-own-delay.md) was 3 to 8 ms of the p99.

## At the limits

| the ramp | 'paid' p99 at 150,000 a second | at 200,000 | final a second there | purchases that failed | the last validator: median; p99 |
|---|---|---|---|---|---|
| 271274e4 | 351 | 1,442 | 196,000 | 309 | 2,197; 12,429 |
| 46a350f8 | 482 | 459 | 198,000 | 0 | 5,881; 25,447 |
| 43d903e4 | 951 | never | 160,000 | 440,389 | not traced |
| 07b9f820 | 354 | 8,937 | 190,000 | 13,866 | 524; 3,765 |
| | 1,994 | 1,886 | 192,000 | 0 | 426; 1,653 |

Every ramp failed its check: trailing validators answered `behind` or `cut_off` without a fault, 1,793, 1,238, 34,970, 1,092 and 11 times. 43d903e4 also gave 877 late verdicts, and 07b9f820 once 108. The load of 271274e4 and 43d903e4 [signed with keys that were never added](bugs/a-load-in-parts-signed-with-keys-never-added.md).

| a power cut of all, at 100,000 a second: s from the power's return | the slowest validator answers | the next final block | the slowest read node answers | 300 ms again | purchases that failed |
|---|---|---|---|---|---|
| 271274e4, validators only | not traced | 5.4 | | 18 | 121,704 |
| 46a350f8 | 2.2 | 2.3 | 10.0 | 17 | 0 |
| 07b9f820 | 1.2 | 1.6 | **6.4** | 15 | 0 |
| | 1.3 | 1.7 | **4.3** | 5 | 1 |

The slowest validator of 07b9f820 was ready after 4.1 and 8.1 s. Half of its read nodes answered within 0.5 s. The slow ones had probably saved no checkpoint yet, 35 s into the load, and so no [increments](increments.md). We did not confirm that.
All four runs failed their check. Those of 07b9f820 had 2 and 4 needless refusals, and the second 18 late verdicts and one `key_unknown` for a valid key.

With **200 read nodes** at 25,000 a second and a proposer that dies, the p99 was 312 ms at 46a350f8, and 234 and 208 at 07b9f820. The worst second after the death had 449, 353 and 252. All three passed their check.

No check found a wrong receipt, or a lost or repeated payment.

## On one machine

These are alternating runs on 32 EPYC cores without IFMA, and none is left out. The first four rows ran side by side, on separate cores, with at most 1% stolen.

| | 43d903e4 | 07b9f820 | aim |
|---|---|---|---|
| catching up on retail history, on eight cores, in thousands a second | 277 / 335 / 333 | **700 / 662 / 689** | 1,000 |
| the same with 55% stolen from each thread | 90 / 125 / 120 | **233 / 240 / 235** | 350 |
| s until final again after all crash at 25,000 a second, on hosts that lose 40% | 8.1 / 8.2 / 7.6 | **2.6 / 2.3 / 2.2** | 2 |
| `scripts/client-capacity`: the Go client against the load's wallets | | 1.08 / 0.96 / 0.91 | 0.85 |
| a read node's µs a retail payment | 10.4 / 10.2 / 10.0 | **8.1 / 8.2 / 8.1** | 6 |
| a validator's | 39.0 / 38.6 / 38.6 | 36.3 / 35.8 / 35.9 | |
| the p99 of 'paid' there | 429 / 285 / 226 | 226 / 198 / 215 | |
| % stolen there | 19 / 11 / 10 | 15 / 9 / 11 | |

    kestrel bench --validators 7 --readers 10 --regions --accounts 1000000 --mix retail --rate 50000 --bursts 2500/1s --busy-shop 0.3 --clients shipped --duration 15s

That command gave the last four rows. **The client's ratio is not settled:** the wallets' own rate ranged from 5,581 to 8,553 a second, and with five cores for the load in place of eight the ratio [was 0.60](cost-of-a-proof.md).

Forty validators ran [as before](figures-of-0.4.md#forty-validators), but with 300,000 accounts, in two sittings with up to 0.7 and 3.6% stolen. CometBFT's application has 3 million. *Never* means that over 1% were refused, and a dash that the rung was not run.

| final p99 at, thousands a second | 6 | the rungs |
|---|---|---|
| 43d903e4 | 539 / 537 / 531 | 18: 667 / 661 / -. 20: never / 864 / 719. 22: - / - / 776 |
| 07b9f820 | 537 / 535 / 533 | 20: 740 / - / -. 22: 841 / - / -. 24: 878 / 994 / 882. 27: - / never / 1,176 |
| 07b9f820, second sitting | 533 / 541 / 537 | 24: 882 / 834 / 868. 27: 1,014 / never / 1,264 |
| 4fdb37c | 552 / 550 / 552 | 12: 638 / 618 / 638. 14: 792 / never / never. 16: never / - / - |
| CometBFT | 919 / 782 / 801 | 7: 978 / 816 / 823. 8: 1,086 / 1,005 / 999. 9: - / - / 1,247 |

Two of 43d903e4's ladders ended before a miss, so it may carry more than they show.

**07b9f820 failed two checks.** In one of six runs at 24,000 a second (seed 99201), 20 accepted payments were dropped without a fault or a refusal. The history was not kept, and the cause is not traced, so shedding is not ruled out.
At 27,000 it refused 113 sends as `cut_off`, as 43d903e4 did 481 at 20,000, and 4fdb37c 103 at 16,000.

**24,000 a second is the very edge.** In a third sitting, twelve more runs at that rate, half of them with the later change below, had a final p99 of 875 to 952 ms four times, 1,031 to 1,060 five times, and never three times.
Three failed their check, with 983 late verdicts, two drops, and 215 refusals as `cut_off`. The worst three came first, while the machine waited most for its host.

## Each change by itself

| entry | its largest gain |
|---|---|
| [Taking receipts](taking-receipts.md) | catching up: 460,000 to 720,000 a second |
| [Shedding](shedding-signatures.md) | a slow validator's lag: 1.6 s to under 0.1 |
| [Increments](increments.md) | the slowest start: 11 s to 1.4 |
| [Stolen cores](stolen-cores.md) | the p99 with 35% stolen: 202 ms to 180 |
| [A live validator's costs](live-cost.md) | none that shows on hosts |
| [Proofs](cost-of-a-proof.md) | purchases lost after a halt: 28 to 47% to none |

One change came after these runs. The ledger visited three `sync.Pool`s for each 128 payments, and under the race detector, which drops a quarter of what a pool is given, that failed the test of allocations. The execution now keeps that memory itself. That changed no speed: `BenchmarkTakingRetailHistory` gave 1.27 / 1.29 / 1.33 million a second before, and 1.23 / 1.30 / 1.36 after.

## What stands in the way

- **At 200,000 a second the hosts are busy, and it is no longer the tail.** Without AVX-512 the median validator's host was 69% busy and 27% idle, and lanes refused 271,000 and 623,000 sends as `overloaded`. In the worse run the slowest 1% spent 7.5 of their 7.7 s before the send that was accepted.
  A validator needs [0.9 of a core and 13 µs a payment](live-cost.md#what-stands-in-the-way) with IFMA, against a limit of 2.5 for a plain one. We did not trace why one ramp had 2 s already at 150,000.
- **A host that loses two thirds of its time** could not take 100,000 a second even from receipts. That needs [cheaper execution, and helpers that wake in time](taking-receipts.md#what-stands-in-the-way).
- **A trailing validator still owns a lane,** which answers `behind` to a new key.
- **After a power cut** the chain runs again within 2 s, but the retries keep waits long for 5 to 15 s.
