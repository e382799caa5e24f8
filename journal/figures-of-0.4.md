# The figures of 0.4 on one machine

> Area: speed. Every run of 71443282 that needs no cluster. It carries 2.9 times CometBFT's rate against an aim of six, and a little less than 0.3.0.

All runs are of commit 71443282 unless another is named, and none is left out. Slashes separate repeats, and waits are in milliseconds. *Stolen* is the share of all processors' time that other tenants took.
Each sitting had a fresh 32-core AMD Zen 3 to itself, without AVX-512. Those on *the shared machine* had ten of the 32 cores of a busy Zen 4, which has IFMA.

## Forty validators

Three rounds ran in one sitting, each with CometBFT v0.40.1, the first working version 4fdb37c, 0.3.0 (01de7036) and 71443282, in that order. Each commit used its own load, and the rounds' seeds were 61101 to 61103.

    kestrel bench --validators 40 --readers 5 --accounts 3000000 --rate R --duration 10s --seed S
    cometbench -db pebbledb -n 40 -peers 6 -procs 2 -batch 50ms -flush 2ms -gogc 200 -commit 200ms -rate R -duration 10s

CometBFT had the [same application as before](performance-before-0.2.md#beside-cometbft). After a run at 6,000, a ladder began at the last round's result, and went up until its first miss. If its first rung missed, it went down until one held.
A rung holds if the final p99 is at most 1 s. Refused purchases count as infinitely slow, so *never* means that over 1% were refused. None was dropped or unanswered.

| | highest rate that was final within 1 s | final p99 at 6,000 a second |
|---|---|---|
| 71443282 | 18,000 / 20,000 / 20,000 | 537 / 535 / 546 |
| 01de7036 | 20,000 / 24,000 / 20,000 | 535 / 537 / 539 |
| 4fdb37c | 10,000 / 12,000 / 10,000 | 570 / 557 / 552 |
| CometBFT | 6,000 / 7,000 / 8,000 | 974 / 770 / 767 |

**The aim of six times CometBFT is missed:** the rounds give 3.0 / 2.9 / 2.5. **And this commit carries less than 0.3.0,** by one or two rungs in two rounds of three.
The validators cost the same in both. A read node costs 3 µs more, which is 1% of this machine at 20,000 a second. The rest of the cause was not traced.

| program | offered | final p99 | paid p99 | refused | a validator's µs | a read node's | stolen, % |
|---|---|---|---|---|---|---|---|
| 71443282 | 6,000 | 537 / 535 / 546 | 135 / 131 / 134 | 0 | 78.9 / 76.7 / 78.3 | 20.9 / 19.2 / 20.4 | 0.1 / 0.1 / 0 |
| | 18,000 | 851 / 688 / - | 716 / 353 / - | 0 | 38.6 / 37.9 / - | 10.9 / 10.7 / - | 0.5 / 0.2 / - |
| | 20,000 | never / 817 / 716 | never / 496 / 412 | 4,359 / 0 / 0 | 36.1 / 34.8 / 34.6 | 10.2 / 10.2 / 10.0 | 0.3 / 0.1 / 0 |
| | 22,000 | never | never | 5,568 / 5,166 / 14,651 | 33.2 / 33.0 / 34.6 | 9.1 / 9.5 / 10.2 | 0.1 / 0 / 0.2 |
| | 24,000 | never / - / - | never / - / - | 26,320 / - / - | 33.1 / - / - | 9.6 / - / - | 0 / - / - |
| 01de7036 | 6,000 | 535 / 537 / 539 | 136 / 133 / 136 | 0 | 76.7 / 77.0 / 77.4 | 12.0 / 11.9 / 11.8 | 0.2 / 0.1 / 0.1 |
| | 20,000 | 722 / 785 / 847 | 440 / 416 / 506 | 0 | 34.4 / 35.0 / 35.5 | 6.9 / 6.8 / 7.1 | 0.1 |
| | 22,000 | never / 708 / 1,103 | never / 422 / 821 | 25,221 / 0 / 0 | 36.2 / 31.9 / 32.9 | 7.7 / 6.3 / 6.9 | 0.2 / 0 / 0.2 |
| | 24,000 | - / 918 / never | - / 618 / never | - / 198 / 13,429 | - / 30.1 / 32.0 | - / 6.1 / 6.6 | - / 0 / 0.2 |
| | 26,000 | - / never / - | - / never / - | - / 19,208 / - | - / 30.2 / - | - / 6.2 / - | - / 0 / - |
| 4fdb37c | 6,000 | 570 / 557 / 552 | 183 / 157 / 159 | 0 | 91.1 / 92.2 / 92.2 | 14.2 / 11.5 / 13.0 | 4.9 / 0.1 / 0.1 |
| | 10,000 | 623 / 582 / 577 | 314 / 248 / 231 | 18 / 0 / 0 | 62.7 / 63.4 / 64.0 | 9.8 / 10.1 / 9.2 | 1.4 / 0.1 / 0.1 |
| | 12,000 | never / 633 / never | never / 344 / never | 2,342 / 0 / 1,785 | 54.1 / 55.6 / 56.0 | 10.5 / 8.9 / 8.3 | 3.7 / 0.1 / 0 |
| | 14,000 | - / never / - | - / never / - | - / 3,282 / - | - / 50.2 / - | - / 7.9 / - | - / 0 / - |
| CometBFT | 6,000 | 974 / 770 / 767 | | 0 | 96.3 / 90.1 / 89.6 | | 3.7 / 0.3 / 0.1 |
| | 7,000 | 1,043 / 879 / 896 | | 0 | 83.5 / 83.2 / 80.8 | | 5.0 / 0.6 / 0 |
| | 8,000 | - / 1,017 / 1,000 | | 0 | - / 77.5 / 79.7 | | - / 0.1 / 0.1 |
| | 9,000 | - / - / 1,055 | | 0 | - / - / 70.9 | | - / - / 0.1 |

**One history failed its check.** In the first round at 18,000, 71443282 refused five valid sends as `cut_off` without a fault, the first 8 s into the run. Their purchases went through other lanes. All other refusals were `overloaded`. CometBFT's benchmark checks no history.

The stolen time of the first round counts against CometBFT and 4fdb37c. CometBFT's misses at 8,000 and 9,000 were by 17 and 55 ms, so its limit is not sharp.
[An earlier sitting](three-versions-and-cometbft.md) on this kind of machine gave 4fdb37c and the code of 0.2 one or two rungs more, so compare only within a sitting. A machine with IFMA was not to be had alone.

## Bursts, a busy shop and stalls

0.3.0 and 71443282 ran in turn, each with its own load, and with seeds 61201 to 61203, which nobody had tried. Half of the traffic takes one lane.

    kestrel bench --validators 5 --regions --accounts 1000000 --bursts 2500/1s --busy-shop 0.3 --clients shipped --seed S ...
        --readers 5 --rate 100000 --duration 15s                 # plain
        --readers 10 --rate 60000 --duration 20s --mix retail    # retail, and stalled

In the stalled runs a script stopped r0 to r4 for 55% of their time, v1 for 50% and v3 for 30%, [about 10 ms at once](slow-hosts-together.md).

| | | paid, median | paid p99 | in the worst second | in the slowest lane | final p99 | a validator's µs | a read node's | stolen, % |
|---|---|---|---|---|---|---|---|---|---|
| plain | 71443282 | 130 / 145 / 124 | 215 / 262 / 217 | 233 / 300 / 261 | 221 / 279 / 234 | 596 / 628 / 582 | 29.4 / 29.7 / 29.2 | 4.8 / 4.8 / 4.7 | 1.3 / 3.6 / 1.1 |
| | 01de7036 | 138 / 138 / 145 | 223 / 220 / 316 | 245 / 236 / 448 | 224 / 228 / 335 | 598 / 598 / 625 | 29.0 / 29.9 / 29.2 | 3.5 / 3.6 / 3.5 | 0.1 / 1.3 / 4.1 |
| retail | 71443282 | 128 / 149 / 130 | 208 / 273 / 212 | 230 / 344 / 228 | 219 / 288 / 223 | 591 / 615 / 598 | 35.3 / 38.6 / 37.8 | 8.9 / 9.8 / 9.5 | 0 / 3.6 / 0.5 |
| | 01de7036 | 157 / 172 / 158 | 241 / 269 / 242 | 256 / 334 / 252 | 259 / 309 / 254 | 618 / 638 / 625 | 34.6 / 38.1 / 34.8 | 7.1 / 7.8 / 7.2 | 0.1 / 3.9 / 0.1 |
| stalled | 71443282 | 153 / 152 / 147 | 239 / 262 / 238 | 263 / 296 / 277 | 245 / 284 / 257 | 628 / 635 / 635 | 36.0 / 39.4 / 38.3 | 9.0 / 9.7 / 9.6 | 0.1 / 2.5 / 0.7 |
| | 01de7036 | 201 / 197 / 195 | 417 / 456 / 586 | 613 / 598 / 731 | 434 / 496 / 623 | 710 / 737 / 801 | 36.9 / 39.1 / 38.8 | 7.7 / 8.1 / 8.0 | 0.4 / 2.1 / 1.3 |

No history had a violation, and every purchase was paid or declined. 0.3.0 refused 6,609 sends as `overloaded` in its last stalled run, and no other run refused any.

**Only the gain under stalls is beyond doubt.** With plain payments the two overlap, and each one's worst run is that with the most stolen time.
In retail the new commit is 30 ms quicker in the two quiet pairs, but **the loads differ in its favour:** the old one's shops also take the fee account's stream, and list no neighbour as their second node.
A validator costs about the same, and a read node a fifth to a third more.

## A sliced node

The measured node has its own process and two parents, and 999 others share the machine with it.

    kestrel bench --validators 4 --readers 4 --sliced 1000 --accounts 1000000 --rate 100000 --duration 10s --clients shipped --seed S

| seed | cores (aim 0.02) | MiB (64) | Mbit/s (1) | receipts a second | the whole run's paid p99 | busy; stolen, % |
|---|---|---|---|---|---|---|
| 61301 | no report | | | | | ; 0.7 |
| 61301 again, in a later sitting | 0.020 | **79** | 0.45 | 45 | **3,548** | 81; 1.0 |
| 61302 | 0.017 | **78** | 0.56 | 64 | **1,878** | 84; 0.2 |
| 61303 | 0.017 | **78** | 0.53 | 58 | **2,607** | 83; 0.5 |

Our limit of 80 s ended the first run while its history was being checked, so its promises are unknown. Three seconds after the load's end it had refused nothing, and 26,362 purchases were still open. The other three refused nothing and had no violation.
**One machine still cannot carry 1,000 nodes at this rate within 300 ms,** so these runs give only a node's cost.

## A bare majority returns

All 40 validators lose power at 5,000 payments a second, and 21 return after 5 s.

    kestrel bench --scenario scenarios/majority-returns.json --regions --strict --seed S

| seed | blocks are final again after | purchases refused; dropped, of 150,000 | sends refused as `overloaded` | violations | stolen, % |
|---|---|---|---|---|---|
| 61501 | 1,274 | 0; 546 | 0 | 0 | 2.4 |
| 61502 | 1,685 | **1,419**; 227 | **1,465** | **1,466** | 4.1 |
| 61503 | 1,286 | 0; 586 | 0 | 0 | 2.7 |

**The second run failed its check, and was not repeated.** 1,465 violations are "an outage was taken for an overload", which is [the known rush of retries](mending-the-brakes.md#after-a-power-cut).
The other is "a running majority waited for witnesses after a reboot or a restore", for 1.5 s. Its logs were not kept, so that was not traced. No check found a wrong answer, or a lost or repeated payment.
In each run about 35,000 sends were also refused as `behind`, and 661 / 1,768 / 827 as `cut_off`, which the check allows for this fault.

## The paced replay

Each had 16 cores, both at once, and played one recording three times. At most 0.1% was stolen.

    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.rate 600000 -replay.reserve 16000
    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.rate 200000 -replay.reserve 10000 -replay.retail

| from the beat | 600,000 plain | 200,000 retail |
|---|---|---|
| until signed, p99 | 4.4 / 4.7 / 5.2 | **124** / 24 / 12 |
| at the read node, median | 7.0 / 7.4 / 7.1 | 12 / 12 / 11 |
| at the read node, p99 | 13 / 13 / 13 | **173** / 33 / 25 |
| µs a payment, both nodes | 17.6 / 18.2 / 17.7 | 29.6 / 29.8 / 28.4 |
| GiB at most | 13.6 / 13.5 / 13.5 | 9.0 / 9.1 / 9.0 |

The first retail run came straight after its recording, and while the plain one was being recorded. [The earlier series](merging-beside-execution.md#what-it-gains) had its worst run there too.

**300 million accounts** took at most 16.1 GiB, against an aim of 20, in one run on 15 cores with `-replay.idle 297000000 -replay.rate 400000 -replay.reserve 6400`.
The p99 from the beat until signed was 6.7 ms, and a payment took 15.9 µs. That leaves out sockets and pools, and the payments used only 3 million of the accounts. Restarts at that size were not run.

## Tills

As [before](tills.md#turning-handshakes-away), 15,000 Go clients on twelve cores connected at once, with TLS, to one read node on four. The chain was idle, and nothing was stolen. The replay of 300 million accounts ran on other cores during the first two runs.

| | aim | measured |
|---|---|---|
| all are served after, s | 5 | 4.0 / 4.3 / 4.1, and no call failed |
| a connected till's slowest call meanwhile | 100 | **177 / 122 / 126** |
| resident KiB a till, just afterwards | | 62 / 56 / 58 |
| the node's µs a second for a till that sells | 60 | **153 / 140 / 130** |
| for one that follows | 60 | **185 / 170 / 160** |

## Seals

    kestrel bench --validators 40 --readers 5 --regions --accounts 200000 --rate 10000 --duration 12s --seed S

With seeds 61401 to 61403, sealed came 95 / 115 / 112 after final at p99, against an aim of 150. The medians of 120 samples were 66 / 73 / 74, and none stayed unsealed.
'Paid' had a p99 of 213 / 241 / 241, and final 589 / 596 / 601, with 0.5 / 1.6 / 2.1% stolen. Nothing was refused, and no history had a violation.

## The index

These are single runs at 100,000 payments a second, with PostgreSQL 15, no webhooks, and at most 0.1% stolen. The chain answered every purchase.

    VALIDATORS=1 RATE=100000 LEVELS= GROUP_RATE=0 QUERIES=20 ... scripts/index-bench
        SERVERS=1 MIX=plain DURATION=40 CHAIN_CORES=0-10 LOAD_CORES=11-18 INDEX_CORES=19-23 DATABASE_CORES=24-31    # and MIX=retail
        SERVERS=4 MIX=retail DURATION=120 KILLS=4 CHAIN_CORES=0-8 LOAD_CORES=9-14 INDEX_CORES=15-18 DATABASE_CORES=19-31

| | stored a second | behind: median | most (aim 2,000) | compared with the chain |
|---|---|---|---|---|
| one server on eight cores, plain, 40 s | 99,900 | 77 | 280 | all 4,000,000 rows agree |
| retail, 40 s | 99,300 | 405 | 926 | all 4,000,000 agree |
| four shares with servers on 13 cores, retail, 120 s, each index killed once | 44,600; 46,200; 37,500; 45,800 rows | 100 to 102 | 626; 676; 441; 673 | all 20,900,987 agree |

**The aims are met, for these short runs.** Longer ones were not made, and an index slows as its tables outgrow memory. Four to eight questions to each share failed, in the quarter in which it was killed.
[The earlier misses](index-intake.md) were on other machines, most of them disturbed, so this does not show a gain in the code.

In a rehearsal of 40,000 retail payments, a few commits earlier, all rows agreed, but the benchmark's query "daily totals, any shop" failed with "the answer lacks the payment".
It expects income at the payee of any paid row, which a hold does not bring. That is the likely cause, but the row was not kept. The full runs passed that query, with one sample each.

## "It was not paid"

A Go program made 1,000 calls of each kind at random moments, on the shared machine, whose load average was over 60. Each client knew one read node, so every answer rested on a proof. A devnet carried 10,000 other payments a second meanwhile.

    kestrel devnet --no-index --regions --validators 5 --readers 5 --sliced 0 --accounts 100000
    kestrel load --validators … --readers … --rate 10000 --duration 30s --clients shipped

| | timed from | median | p99 | slowest |
|---|---|---|---|---|
| `Pay` of too large an amount ends with `ErrDeclined` | the call | 336 / 365 / 351 | 607 / 622 / 603 | 624 / 670 / 616 |
| `AwaitRequest` ends with `ErrRequestExpired` | the expiry | 466 / 468 / 453 | 507 / 559 / 496 | 511 / 585 / 500 |
| `Await` of a purchase that was never sent ends with `ErrExpired` | the expiry | 464 / 471 / 453 | 507 / 564 / 498 | 515 / 567 / 498 |

The aim of a second is met. All 9,000 answers were right, and none came before its expiry. The clients had no distance to their nodes, and 4 / 11 / 2% of the time was stolen.
A rehearsal on an earlier commit, at 5,000 a second, had 630 at most for an expiry. Its amount was more than all the money, which is refused and not declined.

## Signatures and screening

These are from the shared machine, with `-count 3`.

    go test ./chain/internal/wide -run '^$' -bench 'Signatures|P256$'
    go test ./internal/node/screen -run '^$' -bench . -benchtime 3000x

| µs a signature | IFMA | AVX2 | the library |
|---|---|---|---|
| Ed25519, in a batch of 512 | 2.9 / 3.0 / 3.5 | 8.0 / 7.8 / 7.3 | 16.5 / 17.1 / 21.6 |
| P-256 with hints, in a batch of 512 | 5.0 / 4.9 / 4.7 | 12.6 / 13.2 / 13.5 | |
| in one of 128 | 8.7 / 6.9 / 7.1 | 20.1 / 16.1 / 16.6 | |
| without hints, as at its lane's owner | 18.9 / 19.3 / 18.9 | 36.0 / 37.2 / 36.4 | 96 / 90 / 90 |

Two lists of a million accounts add 158 / 135 / 136 ns to a send, against an aim of 200. A rehearsal a few commits earlier had 184 / **205** / 159.

## Not run

A validator's restart and lost disk with 300 million accounts, the hour's soak, tills beside a loaded chain, 2,000 sliced nodes under faults, the cost of all cards to a validator, and the index's pages, books and webhooks.
