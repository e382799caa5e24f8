# The published figures before 0.4

> Area: speed. The page on performance as it stood at 55fcbc4c, with the runs of 63cea67a and 2f23812a that were not repeated.

Waits are in milliseconds, from the wallet's scheduled send to the event at the shop's read node. A payment that fails counts as infinitely slow. Testing describes the load.
Figures are from commit 63cea67a unless another is named. Those with slashes are repeats, and the others single runs. **Misses are in bold.**

From 50,000 payments a second the benchmarks' nodes reserve memory, as a node on its own host does by default.

## Version 5 on disturbed hosts

Commit 2f23812a ran on 65 eight-core virtual machines (AMD EPYC with AVX-512 IFMA): 40 validators, ten read nodes, and 15 hosts of load with the shipped clients. They were at eight sites up to 86 ms apart, with 9,000-byte packets and 3 million accounts.
Their network was a tunnel on their own processors. **Other tenants took 10 to 15% of the median host's time, over a quarter of 13 to 17 hosts', and up to 67%.** Each figure is from one run of 30 to 50 s.

    scripts/hosts run1 --hosts hosts.txt --scenario scenarios/hosts/FILE --map maps/north-america.json --distances real --network-faults real --patience 12s

| scenario | payments a second | aim | paid p99 | final p99 | sends refused |
|---|---|---|---|---|---|
| `retail`, with bursts and a busy shop | 100,000 | 230 | **266**, and **323** in the slowest lane | 645 | **1,389** |
| `stalls`: a third of the nodes also stall for 15 to 55% | 100,000 | 300 | **450** | 745 | **7,112** |
| `cards`: the same mix, all by cards | 100,000 | 300 | **472** | 742 | **954** |
| `retail-ramp` | 150,000; 200,000 | 300 | **342; 1,027** | 651; **1,254** | **71,433** |
| `ramp-to-400000`, plain | 100,000; 200,000; 300,000; 400,000 | 300 | 217; 237; **309; 492** | 610; 618; 664; 767 | 136 |
| `busy-lane`: half through one lane, from a step | 200,000; 300,000 | 300 | **433; 3,533**, while one host of load ran 3 s late | 716; **3,797** | 0 |

A validator used **12.4 µs** a plain payment (aim 10), **25.3** a retail one (17) and 34 with cards. A read node used 4.0 and 13.2. On the same hosts 0.3.0 had a p99 of 488 in `retail`, but its load also sends one shop of each site all the fees.
No check found a wrong answer, or a lost or repeated payment. The plain ramp passed its check, `busy-lane` was not checked, and **the others failed for those refusals.** `retail-ramp` also had a drop, a late verdict, and 82 valid sends refused as `key_unknown`. [The journal](version-5-on-hosts.md) has the causes.

In the [replay of one validator](merging-beside-execution.md#what-it-gains) on 16 cores, the p99 from a beat to a read node's result is 10 / 12 / 10 at 600,000 a second, and 68 / 33 / 24 at 200,000 of retail.

## Quieter hosts

The next four sections ran on 82 such machines: 40 validators, 20 read nodes, and 22 hosts of load. They were in five regions, 21 to 70 ms apart, and other tenants took up to 13% of a host's time.
The command had `--map maps/five-cities.json --seed 2027 --patience 13s`.

Every history was checked. No check found a wrong answer, or a lost or repeated payment. But **most runs failed their check,** for needless refusals, drops under overload, or the halt after a loss of power.
[The journal](target-on-hosts.md) has each verdict, and [results/hosts](results/hosts) the reports.

## The target

`target.json`, with `--tills 5000 --tap-percent 1`, is ten minutes of the retail mix at 100,000 payments a second, in bursts. Half goes through one lane, and 30% to one shop.
There are 100 million accounts, 12,000 new ones a second, and 100,000 connected tills without TLS.

| p99 of | aim | measured |
|---|---|---|
| paid | 300 | 271 (median 167) |
| in the slowest region; at the busy shop | 300 | 281; 278 |
| through the slowest lane | 300 | **384** |
| in the first minute; in the other nine | 300 | **324**; 253 to 288 |
| a tap by a connected, an idle and a new wallet, until the till's proof | 300 | 271, 273 and 288 |
| final | 1,000 | 633 |

All 60 million purchases were paid or declined, and none was revoked. **167 sends were refused** as `cut_off`, and went through another lane.
A validator used 24 µs of processor time a payment and 9.8 GiB, and a read node 12 µs and 9.2 GiB.

## Capacity

Held to four of their cores, validators had a p99 of **304** at 100,000 plain payments a second, and 268 at 150,000.
Three bursty traces at 25,000 a second had a p99 of 203 / 197 / 197, with nothing refused. A step from idle to 200,000 had 265 in its first second.

A read node can forward about 100,000 sends a second for each of its cores. At that rate it falls seconds behind, and its verdicts are late.
If a million holds expire in one second, their money takes [16 to 49 s](records.md) to become available, depending on the load.

## Overload

| offered for 30 s | aim | 500,000 a second | 1,000,000 |
|---|---|---|---|
| final a second | | 391,000 | 377,000 |
| in the worst 3 s | 90% of that | **83%** | **87%** |
| accepted sends that were dropped | 0 | **2,013** | 0 |
| sends refused as `cut_off` | 0 | **214,344** | **54** |
| the slowest verdict | 1,500 | **1,501** | **1,618** |
| until new purchases take under 300 again | 3 s | 2 s | **10 s** |

At a million the load itself ran up to 6.6 s late, so it offered less and for longer. While one lane was flooded with 276,000 a second, the others had a p99 of 306.
Three validators with one slow core each got [three rushes](lanes-that-trail.md#still-open) of five times their capacity. From 3 s afterwards the worst second's p99 was 1,056 / 851 / 798.

## Failures

`process-faults.json` and `network-faults.json` carry 100,000 plain payments a second in bursts, half through one lane. Each fault comes three times in one run.

| fault | aim | the worst second's paid p99 |
|---|---|---|
| the proposer is killed in mid-block | 400 | 255 / 227 / 297 |
| it freezes | 400 | 309 / 304 / 332 |
| it is killed while five read nodes are frozen | | 366 / 385 / 369 |
| 13 validators send 80 ms late | | 494 / 401 / 379 |
| the busiest validator is killed | 700 | 217 / 258 / 259 |
| a region's seven validators vanish | 700 | **868** / 482 / 393 |
| half of the read nodes freeze | 700 | 458 / 436 / 419 |
| they are killed | 700 | 319 / 328 / 328 |
| 19 validators freeze, with the proposer | 1,000 | 713 / 605 / 596 |
| 19 are cut off | 1,000 | **1,056** / 716 / **1,077** |
| a region's links shrink to 32 Mbit/s | 1,000 | **8,350 / 8,451 / 10,240** |

No purchase was lost. The first loss of the region revoked 9,182 provisional receipts.

When all 40 validators lose power and 21 return with their anchors, blocks are final again after 1.7 / 1.2 / 1.4 s.
That is commit 77a4f99f at 5,000 a second, on 32 cores. With ec7c9347 and 16 s of load, the retries got 0 / 0 / **1,830** sends refused.

    kestrel bench --scenario scenarios/majority-returns.json --regions --strict --seed 5

## One machine

Forty validators, five read nodes and the load share 32 cores. The programs ran in turn, three times, on an AMD Zen 3 without AVX-512. Each commit used its own load.

    kestrel bench --validators 40 --readers 5 --accounts 3000000 --rate 24000 --duration 10s

| | highest rate tried that was final within 1 s | final p99 at 6,000 a second |
|---|---|---|
| this release | 24,000 / 24,000 / 24,000 | 533 / 531 / 535 |
| 0.1.0 | 12,000 / 16,000 / 14,000 | 539 / 537 / 537 |
| the first working version, 4fdb37c | 12,000 / 14,000 / 12,000 | 550 / 550 / 550 |
| [CometBFT](performance-before-0.2.md#beside-cometbft) v0.40.1, tuned | under 6,000 on a disturbed host / 8,000 / 8,000 | 1,184 / 743 / 774 |

That is **3.0 times** CometBFT's rate, against an aim of four, but neither was tried higher.
On a Zen 5, which has IFMA, it is over four times. Kestrel carried 34,000 a second with a final p99 of 821 / 633 / 601, and CometBFT 8,000 with 1,189 / 1,056 / 1,074. [The journal](three-versions-and-cometbft.md) has every run.

Four validators with `--regions` had a paid p99 of 197 / 194 / 194 at 100,000 a second. With bursts at 25,000 it was 183 / 178 / 192, where 0.1.0 had 351 / 366 / 409.

With five validators, five read nodes, `--regions`, shipped clients, a busy shop and plain bursts at 100,000 a second, c7d84016 had a p99 of 236 / 246 / 215, and 0.3.0 in turn with it 273 / 301 / 533. [The old one's host lost more time](version-5-on-hosts.md#on-one-machine).

With five validators, ten read nodes, `--regions`, a busy shop and bursts of retail at 60,000 a second, [hosts that stall](slow-hosts-together.md) add little. These are from 1e5f0f2f:

| | p99 of 'paid' | while five read nodes lose 55% of their time, and two validators 50 and 30% | µs a payment: validator, read node |
|---|---|---|---|
| this release | 229 / 224 / 218 | 244 / 243 / 250 | 40, 10 |
| 0.3.0 | 251 / 248 / 242 | **445 / 438 / 851** | 35, 7.3 |

In a batch of 512, a signature takes 3.1 µs with AVX-512 IFMA, 8.3 with AVX2, and 17 with the library that other processors use:

    go test ./chain/internal/wide -run '^$' -bench Signatures

A card's P-256 signature takes 7 µs in such a batch with IFMA, and 17 to 24 with AVX2. Its lane's owner has no hint, and takes 25, or 58 to 87.
The library takes 132. These are `-bench P256` on a busy Emerald Rapids, and for AVX2 on an EPYC. With all cards, each of four validators spends 1.5 times as long on a payment as with none, or [1.8 to 1.9 with AVX2](p256-in-vectors.md#larger-batches-which-lost). Three in an overload spend 2.1 to 2.3 times as long.

## Accounts

The remaining figures are from earlier commits of this release. Each link gives the commit, the command, the hardware and the other runs.

[`scenarios/country.json`](a-countrys-accounts.md) has three validators with 300 million accounts on the Zen 3, at 100,000 payments a second. The three runs are of three builds.

| | aim | measured |
|---|---|---|
| paid p99 | within 10% of 209, as with 3 million | 193 / **246** / 191 |
| a validator's memory | 20 GiB | 14.8 / 15.5 / 15.3 |
| until a killed validator votes | 15 s | **18.5 / 18.0** / 12.3 |
| until one that has lost its disk does | 180 s | 92 / 97 / 89 |
| paid p99 meanwhile | unchanged | **229 / 315 / 230** |

[One hour](an-hour.md) at that rate, with three validators and 3 million accounts, had a paid p99 of 157 to 171 in each ten minutes. Files and resident memory stayed flat.

## Tills

[One read node](tills.md) with four cores served TLS tills while the chain carried 100,000 a second. The aim of 25,000 was not run, because the hosts allow 20,000 open files. So 10 million tills are a plan.

| | aim | measured |
|---|---|---|
| a till's p99, with 1,000 and with 16,000 tills | 20 more | 152 / 164, and **238 / 208 / 212** |
| 15,000 connect at once, [to an idle chain](tills.md#turning-handshakes-away) | served in 5 s | 4.2 / 4.3 / 4.4 s |
| another till's slowest call meanwhile | 100 | **154 / 250 / 153** |
| the node's µs a second for a till that sells; that follows | 60 | **127; 145 to 175** |
| a shop with 30% of all payments, whose nodes fail | 300 | 203 / 164 / 172 |
| 400 read nodes; and when the proposer dies | 300 | **258 to 469; 1,126 / 998** |

## Sliced nodes

These are from [one machine with 32 cores](sliced-nodes.md#figures), which has the commands, and four validators.

| | aim | measured |
|---|---|---|
| one node with both parents, at 100,000 a second | 0.02 cores, 64 MiB, 1 Mbit/s | 0.017 to 0.020 cores, **77 MiB**, of which 51 are the program's file, 0.6 Mbit/s |
| what 1,000 add at 10,000 a second: median; p99 | 25 | 21 / 20 / 18; **432 / 181 / 47**, with 4.1 / 2.8 / 0.9% of the time stolen |
| 2,000 at that rate: the p99 when the proposer dies; a parent dies; a parent lies | 500 | 198; 185; 192, with no gap. **586** in the load's first second, before any fault |
| the commitment's part of the beat | 1 | **1.1** |
| 4,000 at 100,000 a second, on 20 more of the disturbed hosts (`sliced.json`): the p99 at them, through three deaths of the proposer and one of a parent; its worst second | 500 | **3,408; 4,619**, with no gap or silent rollback |
| 1,000 at 100,000 a second; a hub behind 32 Mbit/s | 25; 300 more | not shown |

The nodes of a crowd share processors, so they wait for each other as real ones would not.

## The index

| | aim | measured |
|---|---|---|
| [payments stored](index-intake.md) a second, by PostgreSQL on eight cores | 100,000 | **82,000 to 87,000** plain, and **46,000 to 77,000** retail |
| [most behind](index-of-a-slice.md), of four shares on twelve cores at 100,000 retail payments a second, with kills; one run of two minutes | 2 s | **20 to 32 s**, before their writes became 30% cheaper |
| [a page of history](index-runs.md) among 45 million payments, p99, in 0.1 | 50 | 30 |
| [a day's totals](books.md) for 50,000 merchants and 10 million sales | 2 s | 22 ms in SQLite, and 31 in PostgreSQL |
| all their statements | 300 s | 255 and **331** |
| webhooks a second to one endpoint | 5,000 | 5,300 |

## Screening

Two lists of a million accounts add 75 / 189 / 126 ns to a send, against an aim of 200:

    go test ./internal/node/screen -run '^$' -bench . -benchtime 3000x

## Seals

With 40 validators at 10,000 payments a second, [sealed came](seals.md) 78 / 80 / 80 after final at p99, against an aim of 150.
