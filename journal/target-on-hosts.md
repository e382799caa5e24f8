# The whole target on separate hosts

> Area: speed. The whole target for ten minutes on 82 hosts, each failure, a loss of power, and overloads.

## The questions

Forty eight-core validators need ten times the cores of one machine, and only separate hosts can lose power or a real link.

- Does 'paid' stay within 300 ms for ten minutes with every part of the target at once?
- What does each failure cost at 100,000 payments a second?
- What is the highest rate within 300 ms, and what happens at twice and four times that?

Eight hosts come first. They answer whether 60 million purchases, 100 million accounts and their check fit a host's 32 GiB of memory and its disk.

## Rehearsals

**Three validators, without distances, at 6f7f1613.** Ten minutes of the target gave a p99 of 249 ms and no violation. A validator that kept all history wrote 17 GB, and the copy of the chain took 14 GB.
With the check's memory, that is why the run has 100 million accounts and not 300 million.

**The check did not fit in 32 GiB.** It kept each payment's whole effect, to run its model a second time. Now a first pass finds the balances to note, and the heap was 9.5 GB three quarters of the way through.
It still takes half an hour, since the plain model spends 15 to 20 µs on a retail payment. A finer index of accounts and huge pages, tried only together, took about a fifth off that.

**Forty validators at bac74c7e, with four-core read nodes, unchecked.** Fifty seconds of the target with 3 million accounts gave 384 ms, and 488 in San Jose, where a read node had 22% of its processor time stolen. Two purchases were dropped.
A plain ramp gave 217, 240, 271 and 407 ms at 100,000, 150,000, 200,000 and 250,000 a second, and a frozen proposer cost 740. Of 500,000 a second, 345,000 became final.
The other planned runs never started: the files came late, and hard-linked folders shared one lock.

## Setting
Commit **63cea67a**, seed 2027, one sitting. 82 eight-core virtual machines (AMD EPYC with AVX-512 IFMA, 32 GiB): 40 validators, 20 read nodes, 22 of load with the shipped clients. Real delays, 9,000-byte packets, CUBIC; the network is a tunnel on the hosts' own cores. No host was screened out; some had up to 13% of their CPU stolen.
Map: maps/five-cities.json, which is north-america.json folded into its five client regions (14/7/7/5/7 validators; round trips 21-70 ms, 6 within a site, also for clients; jitter 2). It lacks the eight-city map's longest trips (86 ms).

    scripts/hosts RUN --hosts hosts.txt --scenario scenarios/hosts/NAME.json --map maps/five-cities.json --distances real --network-faults real --seed 2027 --patience 13s

(We called plan/prepare/step/merge directly.) Waits in ms.

## The target (target.json, with --tills 5000 --tap-percent 1; one run)
Ten minutes, 100,000/s of the retail mix, bursts 2500/1s, half through one lane, 30% to one shop, 100 million accounts + 12,000 openings/s, 100,000 connected tills (5,000 a read node, 1,000 sales/s, no TLS; the aim is 25,000 a node). Validators kept 2 minutes of history, but for two that kept all.
- 60,000,000 purchases: none refused, dropped, unanswered or revoked.
- paid p50 167, **p99 271**, max 900. Final p99 **633**, max 1,280. Slowest verdict 1,201.
- p99 by region 281/242/260/268/272; busy shop 278; tills 271; taps 271 connected, 273 idle, 288 new.
- **Missed: worst lane 384.** p99 by minute: **324**, 288, 285, 258, 260, 263, 263, 258, 253, 270. Worst second 537. 167 sends were refused as cut_off with no fault (all went through elsewhere).
- Validator 24.4 µs a payment, 9.8 GiB; read node 11.9 µs, 9.2 GiB.
- A first start was aborted after 20 s, unmeasured: one load host was ready 1.2 s late.

## Failures of processes (process-faults.json; one run of 225 s, each fault three times)
100,000/s plain mix, bursts, half through lane 6, 3 million accounts. 22.5 million purchases: none lost or revoked. Slowest verdict 1,105. The target's chain was being copied off one validator at 60 MB/s meanwhile.

| fault | aim | worst second's paid p99 | under 300 again after |
|---|---|---|---|
| proposer killed after partial block 3 of 5  | 400 | 255 / 227 / 297 | never above |
| proposer frozen | 400 | 309 / 304 / 332 | 0.7 s |
| busiest validator killed | 700 | 217 / 258 / 259 | never above |
| half of the read nodes frozen | 700 | 458 / 436 / 419 | 1.0 s |
| half of the read nodes killed | 700 | 319 / 328 / 328 | at once |
| 19 validators frozen, the proposer among them | 1,000 | 713 / 605 / 596 | 2.7 / 1.7 / 1.7 s |
| 5 read nodes frozen, and the proposer killed meanwhile | | 366 / 385 / 369 | at once, but for a second at 315 at one kill and one at 301 |

No fault's end gave a second above 271.
**Strict check FAILED, with 5,581 violations, all refusals; no wrong answer, loss or late verdict.** 5,575 valid sends were turned away outside a fault's excuse (of 5,515 `overloaded` and 448 `behind` in the run), and 6 repeats of a settled purchase got `behind` in place of the receipt. All those purchases settled.

## Failures of the real network (network-faults.json; one run of 183 s, the same load)
18.3 million purchases, none lost. 9,182 'paid' were revoked, all at the first loss of the region, and every one of those purchases then settled. Slowest verdict 2,768.

| fault | aim | worst second's paid p99 | under 300 again after |
|---|---|---|---|
| 13 validators send 80 ms late, for 5 s (the mix's racing overdrafts run throughout) | | 494 / 401 / 379 | 264-337 while it lasts |
| a region's 7 validators vanish | 700 | **868** / 482 / 393 | 1.2 s each |
| validators 0-18 cut off (the proposer only by chance) | 1,000 | **1,056** / 716 / **1,077** | 1.2 / 1.2 / 2.2 s |
| San Jose has 32 Mbit/s to each other region, for 11 s | 1,000 there | **8,350 / 8,451 / 10,240** | 4.4 / 3.6 / 2.9 s after it ends |

The thin link's cap is shared equally by the busy senders, so the shops' stream may have had less than it needs. Not traced. The other regions' slowest purchase in the whole run took 1,506.

## Capacity (ramp.json; one run, plain mix with its uneven keys, no bursts, 12 s a step)
| offered/s | 25,000 (20 s) | 100,000 | 150,000 | 200,000 | 225,000 | 250,000 | 300,000 | back to 25,000 |
|---|---|---|---|---|---|---|---|---|
| paid p99 | 197 (aim 210) | 210 | **522** | 258 | 248 | **330** | **319** | 192 in the first 3 s |
| worst lane | 218 | 217 | 638 | 366 | 266 | 387 | 392 | 204 |
| final p99 | 586 | 591 | 811 | 620 | 623 | 643 | 661 | 577 |

Highest step within 300 ms: **225,000** (aim 250,000: missed by 30 ms). The 150,000 step had five slow seconds, not traced. No purchase was lost. A validator used **14.4 µs** a payment over the whole ramp (aim 14), a read node 3.3.

## Bursts (generated traces at 25,000/s, three new seeds and settings, 20 s each from idle, in one run)
| trace | paid p99 (aim 250) | worst lane (aim 300) | refused sends |
|---|---|---|---|
| seed 20271, --move 5 --burst 2500 --every 1 | 203 | 282 | 0 |
| seed 20272, --move 3 --burst 3500 --every 1.7 --hot 0.6 | 197 | 205 | 0 |
| seed 20273, --move 7 --burst 1800 --every 0.8 --clump 0.1 --second 0.15 | 197 | 206 | 0 |

One lane's flood (10 s; 276,000/s to lane 27, 24,000/s to the rest): **other lanes' p99 306** (aim 1,000); the flooded lane's 2,597. All 3 million were paid; 435,816 sends refused as overloaded; slowest verdict 801.

## Step and overload (twice-capacity.json, four-times-capacity.json; one run each; rates are 2x and 4x the aim of 250,000)
From idle to 200,000/s: paid p99 **265** in the first second (aim 300), 256 over the next 11.

| offered for 30 s | 500,000/s | 1,000,000/s |
|---|---|---|
| final a second | 391,000 | 377,000 |
| its worst 3 s, after the first second | 326,000 (83% of the mean; aim 90%) | 327,000 (87%) |
| purchases refused | 2.3 of 15 million | 15.2 of 30 million; 1.4 million more expired without an acceptance |
| accepted sends dropped (aim 0) | **2,013** (1,430 purchases ended as dropped) | 0 |
| slowest verdict (aim 1,500) | **1,501** | **1,618** |
| sends refused as cut_off (aim 0) | **214,344** | **54** |
| new purchases under 300 ms after the rush (aim 3 s) | 2 s | **10 s** |

At 1,000,000 the load itself ran up to 6.6 s late (p99 5 s), so it offered less and for longer: that column, above all its recovery, partly measures the load.

## Loss of power (power-loss.json, --reboots real; one run, three cuts; 100,000/s with bursts)
All 40 validators lose power (27, then 13 within 0.7 s; unsynced writes and runtime folders lost) and are started 4 s later. The read nodes stay up. The hosts give `kestrel resume` by themselves if a validator asks for it.
- Finality resumed 12.4 / 13.6 / 14.7 s after the cut, which is 7.4 / 8.8 / 9.8 s after the restart. Waits were under 300 ms 11.9 / 12.7 / 13.4 s after the restart.
- The halt outlasts a purchase's 10 s, so 1,483,543 of 9.6 million purchases ended refused and 44,039 dropped. None was revoked or unanswered. Slowest verdict 15.9 s.

## Two short extra runs
- The target's mix at 70,000/s, with 3 million accounts, for 50 s: paid p99 261, worst lane **301**, nothing refused. So no load of this mix was found at which every lane meets 300.
- Validators pinned to four of their host's eight cores (the tunnel could use the others), plain mix: paid p99 296 at 50,000/s (the first 6 s), **304** at 100,000 (16 s), 268 at 150,000 (10 s); 16.6 µs a payment; nothing refused.

Not run: 1,500-byte packets, true four-core hosts, the eight-city map, faults under the retail mix, and a second run of anything.

## The checks
| run | result |
|---|---|
| target (strict) | **failed**: 167 `cut_off` without a fault |
| process-faults (strict) | **failed**: 5,575 needless refusals, and 6 repeats that got `behind` in place of their receipt |
| network-faults (strict) | **failed**: 5,286 needless refusals |
| power-loss (strict) | **failed**: the chain stood still for 7 to 9 s after each restart. It also counted 44 million refused sends, 22,463 drops, and 2,101 repeats that got `behind`. No final payment was lost |
| ramp | **failed**: 363 `cut_off` without a fault |
| twice-capacity | **failed**: 2,062 accepted sends dropped and 214,344 `cut_off`, without a fault |
| four-times-capacity | **failed**: 55 needless refusals |
| four cores | no violation |
| bursty traces (strict), the flood, the mix at 70,000 (strict) | no violation |

No check found a wrong answer, or a lost or repeated payment.

## For whoever repeats this

The reports are in [results/hosts](results/hosts), and their names end in 63cea67a. Give the target's steps three minutes before the start. Refusals make histories large: the power run left 38 GB.
