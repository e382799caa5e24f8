# Kestrel on separate hosts

> Area: speed. Earlier builds on separate hosts: 30 minutes, 3,964 read nodes, and faults.

What was measured with every validator on a machine of its own, and how to repeat it. Waits are in milliseconds, from
the wallet's scheduled send to the event at the shop. [Benchmarking](../docs/testing.md#benchmarks) defines the figures and the load.
Every run's history was [checked](../docs/testing.md#checking-a-history), with `--strict` unless it was an overload, and each failure is reported below or in the journal. The reports are in [results/hosts](results/hosts).

| aim | measured | |
|---|---|---|
| 25,000/s for 30 minutes: paid p99 at most 250, locked under 300, final at most 750 | 225, 225, 605 | met |
| nothing refused, dropped or revoked in that run | no purchase of 45 million; **26 sends** were told to use another lane while links stalled | met, but for those |
| a validator uses at most 50 µs a payment and 1 GiB | 33 µs, 527 MiB | met |
| 4,000 read nodes: paid p99 under 300 | 228, with 3,964 | met, but for one host |
| 100,000/s within the promised waits | paid p99 272, final 640 | met |
| beyond capacity, refuse and do not lose | 240,000 and 300,000/s offered, none dropped | met |
| power loss, partitions, slow disks, wrong clocks | no violation; in a second run, one early `expired` while most clocks were wrong | met, but for that |

## The machines

| | |
|---|---|
| validators | 40 four-core virtual machines with 16 GiB, eight in each of five regions |
| read nodes | 300, twelve to each of 25 four-core virtual machines |
| wallets and shops | one eight-core virtual machine in each region |
| round trips | 2 ms within a region and 20 to 80 ms between them, added to real packets |
| accounts | 3 million |

The machines shared physical servers (AMD EPYC) with others, and the slowest validator used about a third more processor
time than the mean. Packets of up to 60,000 bytes went through tunnels, which took a sixth of a core on each validator; that is
not in the CPU figures. A sync took under a millisecond, which flatters *locked* and *final* by whatever your disks take.
Nothing here crossed a real wide-area network.

## Thirty minutes at 25,000 a second

Commit 70f6c5b. Of 45,000,000 purchases 42,478,433 were paid, and 2,521,567 declined as the mix intends. None was refused, dropped or revoked.

| | p50 | p99 | slowest | p99 in the first five minutes | in the last five |
|---|---|---|---|---|---|
| paid | 133 | 225 | 877 | 223 | 227 |
| locked | 141 | 225 | 878 | | |
| final | 347 | 605 | 1,172 | 603 | 608 |

In 14 of the 1,800 seconds the p99 of 'paid' was over 300, and 659 at worst. The longest silence at any one read node was 2.2 s; shops move after 350 ms.

**The strict check failed, for 26 sends and nothing else.** They were refused as `cut_off`, and their wallets paid through other lanes. No fault was injected, but the
network had its own: validators logged 214 silences of a peer, of up to 1.1 s. The check's example is 267 s after the load began to record, and so probably from the worst second, the 261st of the
schedule. One validator had then lost touch with a dozen others, and the run had its only failover.

An earlier half hour, at c1c4ac4, had a p99 of 239 and dropped 29 purchases, which [a stalled link](bodies-by-owner.md#one-link-is-enough-to-lose-a-sub-block) explains.

| minute | 2 | 10 | 20 | 30 |
|---|---|---|---|---|
| a validator's resident MiB, median and largest | 374, 413 | 402, 460 | 441, 505 | 432, 493 |
| a read node's | 230, 240 | 250, 274 | 272, 295 | 261, 287 |
| a validator's disk, MiB | 528 | 2,923 | 5,897 | 8,840 |

Memory is nearly flat; the mix opens 250 new accounts a second. The highest peaks were 527 MiB for a validator and **313** for a read node, whose aim is 300.
A validator used 33.3 µs of CPU a payment, or 0.8 of a core, and the slowest 43.0; a read node used 3.5. Seen from outside the machines at minute 20,
tunnels and all, the median host was 42% busy and the busiest 59%.

**Disk** grows by 207 bytes a payment: 447 GB a day at this rate, and 163 TB a year, of which the signed payments are most.
Nobody needs that on forty machines. Give most validators `--retain 720h`, which is 13 TB. Keep the whole chain on a few, in different
regions, on volumes that can grow, and [copy and verify those](../docs/history.md). Nothing longer than this run has been tried.
A read node with `--retain 2m` stayed at about 285 MiB.

## Failures at 25,000 a second

Commit 48e75c9, in one run of 90 s. Each is SIGKILL, and a restart with the same disk 3 or 10 s later. The waits are those of the purchases
sent in the second of the failure. Nothing was refused, revoked or left unanswered, and the check passed.

| failure | longest silence | paid p99 | final p99 |
|---|---|---|---|
| the proposer, after partial block 3 | 363 | 350 | 648 |
| a region: 8 validators and 60 read nodes | 187 | 245, and 454 in the second before | 620 |
| 19 validators | 194 | 266 | 651 |

In all 413 purchases were dropped, having been accepted by a validator that died before it sent them on. Their wallets were told, the last after 1,337 ms.
Restarted validators voted again after 2.2 to 7.2 s. A killed process closes its connections, so these failures are noticed at once. A silent one is noticed after 230 ms.

Cutting one validator off from eight others for 20 s dropped nothing, and raised that lane's p99 to 434 (70f6c5b).

Earlier runs, at 29e382d, had silences of 161 to 297 ms for the proposer, 240 for a region and 611 for 19 validators. That last one failed its check, for one sub-block
lost before the failure; at c52d295 it passed, with a silence of 379.

![Waits while 19 validators die at 10 s, and return at 20 s](../docs/images/hosts-nineteen-die.svg)

## Six events in one run

Commit acc1aac ran [`scenarios/six-events.json`](../scenarios/six-events.json): four minutes at 25,000 a second with the shipped clients, and each event twice. It had 50 four-core hosts: 40 for validators,
five with four read nodes each, and five for the wallets and shops. Packets held 1,500 bytes and TCP used CUBIC. The network itself added the distances and its faults, so nothing was emulated.
The median host was 48% busy at one reading and 45% at another. The busiest was at 57% and then 77%, which was the load of region 3: with seed 1 that region has all three busy lanes, and 44% of the purchases.

**The strict check found no violation** in 6 million purchases. None was revoked or left unanswered. The [report](results/hosts/six-events.txt) has every row, and [its JSON](results/hosts/six-events.json) every second.

| event | p99 of 'paid' in the worst second | longest silence | longest gap between final blocks | purchases lost |
|---|---|---|---|---|
| none, in 77 calm seconds | 213 in the median second, and over 300 in two | | | 0 |
| the proposer is killed after partial block 3 | 347 / 309 | 267 / 237 | 517 / 509 | 0 |
| the proposer freezes there | 677 / 357 | 439 / 318 | 586 / 572 | 0 |
| a region's validators vanish | 533 / 705 | 300 / 354 | 513 / 551 | 0 |
| 13 validators become 80 ms slower | 948 / 478 | 210 / 254 | 580 / 638 | 0 |
| 19 are cut off, the proposer among them | 2,597 / 1,901 | 1,301 / 1,663 | 1,387 / 1,022 | 0 |
| they return after 20 s | 289 / 258 | 256 / 160 | 526 / 515 | 0 |
| every validator's link shrinks to 20 Mbit/s, for about 11 s | never | 479 / 457 | 572 / 665 | 46,467 / 34,896 |

While the 13 were slower, lanes refused 5,758 and 512 sends as `overloaded`, although processors and links had room. On the thin links, finalizing fell to between 570 and 2,700 a second for two seconds, and then settled at about 6,000.
The lost purchases were refused until they expired, but for 52 that ended as dropped. The p99 was under 300 again 4.5 and 3.7 s after the links returned.
**The slowest verdict missed 1.5 s,** around the cuts of 19: it took 2,057 ms as the load measures it, and 1,738 as the check does, which had no limit set for that. A validator used 37.9 µs of CPU a payment and at most 666 MiB.

The hosts were virtual machines whose speeds can differ by a factor of two, and their traffic went through tunnels on their own processors. Each fault of the network took 0.3 to 0.6 s to apply,
and its delay or limit also applied to a validator's traffic with clients. [The simulator's page](simulator-beside-hosts.md#the-two-side-by-side) sets its own figures beside these.

## Four thousand read nodes

Commit c52d295, the same validators, 25,000 a second for 150 s. There were 36 read nodes on each of 100 eight-core machines, and 16 on each of the
25 four-core ones. One machine never started, so 3,964 ran. Each had a shop and a recorded stream: 34 million events, and no violation.

| | paid p99 | final p99 | longest silence at any read node |
|---|---|---|---|
| the first 100 s | 228 | 615 | 706 |
| the second in which the proposer died, after partial block 3 | 291 | 635 | 335 |
| the rest | 228 | 613 | 512 |

Nine purchases were dropped with the proposer, and none was revoked. A sample of 144 read nodes was at most three hops from a validator.
Each used 2.9 µs of CPU a payment, and the median host was 37% busy.

Crowding matters. A rehearsal at 8b936ac with 50 to a machine (66% busy, and ten validators) had a p99 of 366, most of it from its first 20 s.
Before the full run we also touched the new machines' memory once, suspecting that a virtual machine's first use of a page is slow.

## More load

Here the validators had eight cores, and there were 30 read nodes on five eight-core machines. Each run took 20 to 60 s.

| offered a second | commit | paid p50, p99 | locked p99 | final p99 | refused | dropped | a validator: µs a payment, MiB |
|---|---|---|---|---|---|---|---|
| 50,000 | c1c4ac4 | 143, 229 | 231 | 606 | 0 | 0 | 24.8, 507 |
| 75,000 | c1c4ac4 | 168, 261 | 262 | 635 | 0 | 0 | 23.2, 661 |
| 100,000 | c1c4ac4 | 196, **321** | 327 | 675 | 0 | 0 | 22.7, 853 |
| 100,000 | 8b936ac | 172, 272 | 275 | 640 | 0 | 0 | 22.1, 879 |
| 125,000 | 8b936ac | 192, **346** | 354 | 669 | 0 | 0 | 21.4, 931 |
| 150,000 | 8b936ac | 218, **349** | 354 | 688 | 0 | 0 | 21.4, 1,053 |
| 240,000 | 8b936ac | | | | 31% | 0 | 21.3, 1,131 |
| 300,000 | 8b936ac | | | | 45% | 0 | 22.2, 1,271 |

![Wait against load](../docs/images/hosts-wait-against-load.svg)

The promise of 300 ms holds at 100,000 a second, and breaks before 125,000. The hosts are then only 39% busy: the limit is that each
node on the way executes a partial block on one core before it passes it on. [The journal](past-100000.md) has the steps.

At that commit the validators refused beyond 163,840 a second; admission has had no such ceiling since 39c3f89. Offered 300,000, the chain finalized 166,285 a second, and gave 99% of
acceptances their verdict within 875 ms; the slowest reached its wallet after 1,575 ms, which misses 1.5 s. Before 8b936ac the same overload lost accepted
payments by the thousand. The run at 240,000 failed its check: in its first second one validator refused 1,301 sends as `cut_off`. A later
commit addresses that.

The gate has since been [replaced](capacity.md), and the eight-core runs were not repeated. With it, at 48e75c9, the four-core validators and 25 read nodes were offered 240,000 a second
for 20 s. They finalized 90,290 a second and refused the rest as `overloaded`. Nothing was dropped, the slowest verdict took 970 ms, and the check passed.

## Power, partitions, disks and clocks

Seven two-core validators 20 ms apart, four read nodes, 100,000 accounts, and 5,000 purchases a second for 270 s, at commit f5bc9b2.
A power loss discards what had not been synced. **The check found no violation**, and each of the 1,350,000 purchases had its verdict.
In all 22,475 were dropped and 2,607 revoked, each announced.

| fault | what it cost |
|---|---|
| power loss on three | a silence of 376 ms |
| power loss on all validators for 4 s, twice, once with the read nodes | silences of 5.4 and 5.1 s; nothing final lost |
| three cut off from four, four times | 786, 0, 256 and 647 purchases revoked |
| the same in one direction, each way | silences of 363 and 560 ms; 918 and 0 revoked |
| three sides, none a majority, for 5 s | a silence of 5.6 s |
| three disks at 20 operations a second | paid p99 699 ms |
| all disks so | paid p99 6.2 s, final p99 7.4 s |
| three clocks wrong by +5 s, −5 s and +1 h | nothing: paid p99 160 ms |
| four clocks set 4 s ahead, and back | on going back, a silence of 4.2 s and about 15,000 dropped |

Slow disks on a minority cost more than they should: such a validator still got a turn now and then.

The same faults were repeated at 46069f3, on four-core machines. Three slow disks then cost nothing (paid p99 157), 21,681 purchases were dropped and 723 revoked.
**That check reported one violation.** While four of the seven clocks were 4 s ahead, a resend was refused as `expired` 4.2 s before its expiry by the wallet's clock.
In that build, chain time followed the majority's clocks, so by that time the answer was true. The checker [does not excuse it](../internal/lab/check/README.md#what-a-fault-excuses).

[Independent reviews](earlier-audits.md) have since run such faults at full size.

## Repeating it

[`scripts/hosts`](../docs/testing.md#separate-hosts) runs a scenario on a list of hosts. The six events are its first run, and the others were put together by hand.
The half hour's histories came to 26 GiB, and checking them took 541 s on eight cores.
