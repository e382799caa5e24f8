# Performance

> Area: speed. Forty and ten validators on separate hosts, and one machine, while 0.2 was built.

Waits are in milliseconds, from the wallet's scheduled send to the event at the shop's read node. [Benchmarking](../docs/testing.md#benchmarks) defines them and the load.
Every run had 3 million accounts, and its history was [checked](../docs/testing.md#checking-a-history). **Misses are in bold.**

## Forty validators on separate hosts

Forty eight-core virtual machines (AMD Zen 5, with AVX-512 IFMA) ran commit 8f76f6f3 in five regions up to 80 ms apart, with 9,000-byte packets.
There were 20 four-core read nodes, and 15 hosts of load with the shipped clients. Their network was a tunnel on their own processors, and such hosts can differ in speed by a factor of two.

    scripts/hosts run1 --hosts hosts.txt --scenario FILE --regions --distances real --network-faults real

Each row is 8 to 20 s of a single run. The reports are `eight-cores-*.json` in [results/hosts](results/hosts).

| traffic | offered a second | paid p99 (aim: 300) | final p99 (aim: 1,000) |
|---|---|---|---|
| plain | 25,000 | **369** in the run's first 8 s, and 204 in its last 7 | 638 and 589 |
| | 100,000 | **304** | 651 |
| | 150,000 | **896** | **1,052** |
| | 200,000 | **421** | 716 |
| | 250,000, of which 243,000 became final in that time | **2,416** | **2,628** |
| bursts, and half through one lane | 25,000 | 202 | 591 |
| | 100,000 | **318** | 640 |
| a fifth of the payers use P-256 | 50,000 | 217 | 598 |
| | 75,000 | 255 | 615 |
| | 100,000 | **339** | 635 |
| the retail mix | 70,000 | **1,408** | **1,652** |
| | 100,000 | **1,305** | **1,477** |

The aim of 250,000 a second within 300 ms is missed. A validator used **19 µs** of processor time a plain payment, against an aim of 14, and at most 2.6 GiB. A read node used 4.7 µs and 1.7 GiB.
The retail mix took 29 µs, and the mix with P-256 took 42.

No check found a wrong answer or a loss. The plain run **failed its check** with 162 needless refusals.
The retail run **failed** with five purchases that were still being sent again when the load stopped.

### Failures

This is one run of `scenarios/each-failure.json`, shortened to 90 s, on the same hosts. It carried 100,000 payments a second with bursts, half of them through one lane.

| fault | aim | the worst second's paid p99 | when it ended |
|---|---|---|---|
| the proposer is killed | 400 | **472** | 398 |
| it freezes | 400 | **728** | 287 |
| the busiest validator is killed | 700 | 488 | 299 |
| it freezes | 700 | 291 | 260 |
| its region freezes | 700 | 449 | 366 |
| half of the read nodes freeze | 700 | **811** | 302 |
| they are killed | 700 | 539 | 313 |
| 19 validators freeze, the proposer among them | 1,000 | **1,254** | 651 |

None of the 9 million purchases was lost or revoked, and the slowest verdict took 1,331. The run **failed its check** with 56 needless refusals.

## Ten validators on separate hosts

Ten such validators later ran commit 70018def, with a sampling tracer and with [`reserve-memory`](../docs/operating.md) set for the peak rate. There were 10 read nodes and 10 hosts of load.
Each validator checks and executes as many payments as one of forty, but has fewer peers. **Forty have not run this commit.** Each row is 8 to 15 s of a single run, and the reports are `ten-*.json`.

| traffic | offered a second | paid p99 (aim: 300) | final p99 (aim: 1,000) |
|---|---|---|---|
| plain | 200,000, in one step from 1,000 | 275, and 280 in its first second | 640 |
| | then 150,000 | **317** | 640 |
| | then 250,000 | **407** | 694 |
| bursts, and half through one lane | 100,000 | 230 | 613 |
| the retail mix | 70,000 | 267 | 635 |
| | 100,000 | **318** | 672 |

No purchase was refused. A validator used **14.5 µs** a plain payment and 4.1 GiB, and a read node 2.8 µs and 2.6 GiB. The retail mix took 25 µs.
The retail run **failed its check**, with two purchases that had no verdict when the load stopped. The others passed. [The journal](the-slowest-percent.md) has worse runs of earlier builds, and an overload.

## One machine

These are three runs each, on a quiet 32-core virtual machine (AMD Zen 3, without AVX-512). The nodes and the load share its processors.

    kestrel bench --validators 40 --readers 5 --accounts 3000000 --rate 16000 --duration 12s

| validators | a second | paid p99 | final p99 | refused | a validator's µs a payment |
|---|---|---|---|---|---|
| 40 | 16,000 | 366 / 244 / 238 | 713 / 570 / 568 | 0 | 41 / 39 / 40 |
| 40 | 18,000 | 554 / never / never | 785 / **never / never** | 0 / **7,696 / 3,570** | 38 / 39 / 38 |
| 4, with `--regions`, for 10 s | 100,000 | **356 / 330 / 350** | 680 / 659 / 669 | 0 | 34 |

The commit is the same. The two runs that refused also had **3 and 37 violations**, whose kind was not kept.

With `reserve-memory`, a later build had a paid p99 of 203 and 212 in the last row. Its third run lost the processors to other tenants, **took 23 s and failed its check**.

In the same sitting as the first row, 40 tuned validators of CometBFT v0.40.1 carried 6,000 a second with a p99 of 844 / 728 / 771. At 7,000 they [missed one second](performance-before-0.2.md#beside-cometbft) in earlier sittings.
So Kestrel has about **2.7 times** that rate, against an aim of four. Both check every signature on every validator, and sync before they vote.
Kestrel also keeps Merkle roots, indexes every purchase, and is timed at a separate read node.

## Signatures

In a batch of 512, a signature takes 3.1 µs with AVX-512 IFMA, 8.3 with AVX2, and 17 with the library that other processors use. [The journal](vector-verifier.md) has other sizes.

    go test ./chain/internal/wide -run '^$' -bench Signatures

## More

[Real networks](networks-before-0.2.md) covers packet loss and thin links, [growth](growth-runs.md) large ledgers, and [index performance](index-runs.md) the index.
The journal has [earlier builds' runs](performance-before-0.2.md), among them [30 minutes and 3,964 read nodes](hosts-before-0.2.md).

`kestrel bench --html run.html` draws a run. `kestrel report --html all.html FILE...` draws saved reports.
