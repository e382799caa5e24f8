# What a failure costs a shopper

> Area: speed. What each failure cost in earlier builds.

A failure costs time, and this page says how much. [Consensus](../docs/consensus.md#failover) explains how the validators recover, and [Retries](../internal/retry/README.md) what the clients do.
**Many of the aims are missed**, and those figures are in bold. The reports are in [results/failures](results/failures).

Unless a row says otherwise, a figure is the p99 wait for 'paid', in ms, of the purchases sent in the worst second. Each event was run three times.
'Never' means that over 1% of that second's purchases were refused or dropped. *Shipped* clients hedge as the Go client does, and *plain* ones have fixed timeouts.

## On separate hosts

[A later run](hosts-before-0.2.md#six-events-in-one-run), at acc1aac and with a checked history, repeats the first six rows.

Forty four-core validators in five regions carried 25,000 purchases a second. Both kinds of client ran at once, each with about half of the load.
This was commit 5932081, with packets of 1,500 bytes, CUBIC, and 20 read nodes on five four-core hosts. At one reading the median host was 54% busy, and the busiest 65%. No history was recorded, so the run was not checked.
It had [shared checks of signatures](shared-checks.md#switched-off), which have since been switched off. Before the first fault the p99 was 209 ms, and no purchase was sent twice.

| event | aim | shipped | plain | shipped, at d2c63f2 with 60 read nodes |
|---|---|---|---|---|
| the proposer is killed after partial block 3 | 300 | 288 / **301 / 323** | 288 / 302 / 327 | 323 / 399 / 338 |
| the proposer freezes | 450 | 295 / 409 / **546** | 494 / 436 / 469 | 570 / 426 / 408 |
| a region's validators vanish | 550 | 419 / 332 / 317 | 537 / 827 / 535 | 364 / 382 / 321 |
| 19 validators are cut off | 700 | **713 / 2,618 / 2,475** | never | 1,826 / 854 / 779 |
| they return after 20 s | 300 | **372 / 326** / 243 | never | 346 / 318 / 343 |
| 13 validators become 80 ms slower | 450 | **5,314 / 5,044 / 4,827** | never | 773 / 579 / 419 |
| the load rises from 12,000 to 60,000 a second | 300 | **342 / 308** / 294 | 340 / 317 / 292 | 3,968 / 2,735 / 3,236 |
| one-way cuts that change every 2 s: the longest gap between final blocks | 1,500 | **2,320 / 2,242 / 1,651** | | 2,155 / 1,722 / 1,849 |
| a majority needs validators that missed 20 s: finalizing resumes after | 2,000 | **2,786 / 2,641 / 2,730** | | 3,456 / 3,343 / 3,852 |

The shipped clients lost no purchase in the first seven rows. They **lost 2,940 / 41 / 48** under the one-way cuts, and **46 / 14 / 169** when the majority needed laggards.
The p99 should be under 300 again within 2 s. It was in the first five rows, and in two of the three rises in load.

**Two rows have become worse,** since [relays](one-copy-per-region.md), [the new admission](remembering-capacity.md) and the shared checks came in.
When 13 validators became slower, they received sub-blocks from their neighbours up to 900 ms late, and lanes refused payments. With 871c0a3, which sends to such neighbours by datagram, that lateness was gone, but the row still gave **2,870 / 5,292 / 472**.
A route that becomes longer in one direction counts as lateness for several seconds, which probably keeps those lanes limited. We have not traced the slow seconds when 19 are cut off.

The rise in load was helped mostly by having four read nodes to a host instead of twelve, we believe, and not by the code.

## On one machine

    kestrel bench --scenario scenarios/NAME.json --regions --clients shipped

Commit fda549b, on a 32-core AMD EPYC whose host withheld some processor time in the first run of each scenario. `reader-burst` is from 5bec251.
No run had a violation, and **the shipped clients lost no purchase in any**. The plain clients were last run at 6280efd, and lost some in every run.

| scenario | aim | shipped | plain, at 6280efd |
|---|---|---|---|
| `frozen-proposer` | silence at most 400 | 323 / 376 / 297 | 320 / 297 / 346 |
| | p99 at most 450 | 314 / 319 / 314 | 334 / 290 / 354 |
| `many-vanish` | p99 at most 700 | **740** / 510 / 566 | never |
| `flapping-cuts` | final blocks at most 1,500 apart | 836 / 943 / 617 | 939 / 929 / 869 |
| `reader-burst` | untouched read nodes silent at most 700 | **1,226 / 1,251 / 1,395** | 2,106 / 1,834 / 860 |
| `nineteen-cut-off` | 19 are cut off: 700 | 563 / 685 / 653 | |
| | they return: 300 | **414 / 373 / 403** | |
| | 13 become slower: 450 | 321 / 304 / **2,322** | |
| | they are quick again | 267 / 248 / 278 | |
| `majority-needs-laggards` | finalizing resumes within 2,000 | **2,589** / 1,913 / **2,605** | |

## A power cut

    kestrel bench --regions --scenario scenarios/power-cut.json

Forty validators and 20 read nodes carry 5,000 purchases a second among 3 million accounts. These are three runs of commit b39217c8, on one 32-core AMD EPYC. None had a violation.

| event | command | next final block, in ms after the validators are started again |
|---|---|---|
| 21 validators are killed for a minute | none | 1,264 / 1,485 / 1,310 |
| all 40 reboot | [`kestrel resume`](../docs/recovery.md#resume-the-chain), whose order the bench gives once they ask for it | 2,600 / 2,463 / 2,296 |

The aim is 10 s from the command. The bench's reboot kills a process and deletes its marker, but leaves the machine's file cache warm.

## What is known about the misses

- **The rise in load** is not held up by the validators' backlog, which stayed under 10 ms at 60,000 a second. A read node costs 3.7 to 4.3 µs a payment on one machine, against 3.2 to 3.7 at 2e989bc.
  So twelve of them need about three of a host's four cores at that rate, before the cost of small packets.
- **`reader-burst`** runs out of processors. Its validators and read nodes use 25 of the 32 cores over a run, and fifty wiped read nodes then want about 0.4 s each at once.
  The load generator, which times the silences, was itself up to 564 ms late. [The journal](racing-upstreams.md#the-burst-again) has the suspects that were ruled out.
- **Laggards** must fetch and execute half a million payments, which [takes most of the time](returning-validators.md). Read nodes were silent for 2,229 / 1,968 / 1,967 ms.
  In the two runs that missed, final blocks were a further 700 and 1,000 ms apart, and we have not found why. The waiting wallets are then an overload, and the slowest purchases take 6 to 9 s.
- **Returning validators** cost the others one slow second, which is also the worst of the first `many-vanish`. On one machine, 19 of them catch up on the cores that the others use. We have not measured whether that explains it all.
- **A few purchases wait for over 2 s** without any halt: in one second of the last `nineteen-cut-off`, and in one or two seconds of two runs of `flapping-cuts`. A trace showed a client sleeping at one lane that wrongly said `overloaded`. Clients now [move on at once](multiplied-sends.md), which these runs predate.

## In the simulator

    kestrel sim --scenario scenarios/peak/proposer-killed.json --regions --seeds 3

[The simulator](../docs/testing.md#the-simulator) runs the same scenario files at 25,000 purchases a second, on the costs of four-core hosts, and its page sets its figures beside those of hosts.
[The scorecard](../docs/testing.md#the-scorecard) has the recorded waits for every file in `scenarios/peak`.
