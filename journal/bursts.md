# Bursts: know the link's speed before the burst

> Area: speed. Probes find a link's speed before a burst comes, and only evidence lowers it.

Real traffic comes in bursts, and half of it through one firm. At 25,000 a second with no fault, 248c536e gave such traffic a p99 of 2.2 to 3.3 s on 40 hosts, and up to 270,000 refusals.
The hosts had room. Our own traffic was steady and our simulated hosts equal, so nothing had shown it. There were three causes:

1. The window that keeps a burst off a thin link began again at 200 payments after every calm.
2. A lane chose its number of copies from a rate that was 20 to 40 ms old, so a burst left with a copy for every peer.
3. The estimate of the lane's own link took a burst's late tail for a full link.

## Options

A prototype had a switch for each cure: `probe` or a declared bandwidth for the first, `copies` for the second, and `trust` for the third. These are simulated, with 40 validators.
Trace A has bursts of 3,000. B has clumps of up to 9,000, which take 250 ms to pass the link. Slashes separate seeds.

| prototype | A: p99, ms | B: p99, ms | B: refused |
|---|---|---|---|
| none | 422 | 730 / 855 / 779 | 30,278 / 3,527 / 5,088 |
| a declared bandwidth alone | 227 | 790 | 4,945 |
| `probe` alone | | 751 | 25,673 |
| `copies` alone | | 1,001 | 12,360 |
| no own-link estimate, alone | | 750 | 10,967 |
| no window or limit at all | | 852 | 0 |
| declared, `copies`, `trust` | 226 | 281 / 335 / 367 | 0 / 0 / 0 |
| `probe`, `copies`, `trust` | 225 | 331 / 334 / 719 | 0 / 0 / 1,571 |
| **as built** | 245 | 370 / 492 / 534 | 0 / 0 / 0 |
| as built, without probes; `copies`; `trust` | 455; 250; 242 | | |

The built version's B is from before the last changes to the prober. A declared bandwidth was rejected: one that was far too high dropped 1,757 / 1,912 of 3,000 payments.
One budget in place of all three estimates was worse too: on full links 85 of 150 runs had a miss, against 25.

**The seed with 719.** A lane's own clump made an acknowledgement overdue. The prototype then distrusted its probes for 2 s, the own-link estimate set a limit of 203 a second, and the next clump was refused.
Now a doubt lasts only until new probes have passed. That ended the refusals, but the other two seeds became slower, and we have not found why. Admitting without pacing gave 335 / 503 / 505.

## Shapers fool a short probe

Five real validators, one of them behind the kernel's `tbf`, got one burst of 3,000. Cells count accepted payments that were dropped, in one run each on a busy machine.

| the lane's link | 248c536e | prototype | as built |
|---|---|---|---|
| 8 Mbit/s for the last 9 s, bucket of 6 KB | 0 | 982 | 0 |
| the same, 32 KB | 0 | 1,224 | 0 |
| the same, 256 KB or 1 MB | 0 | 0 | 0 |
| shrinks to 5 Mbit/s 0.6 s before | | 1,681 | 0 |
| the same, 0.2 s before | | 2,235 | 2,082 |

A probe that sizes itself to 3 ms settles at the bucket's size, and reports nonsense. So some trains now begin with filler, and only their tail is timed. A slow train counts at once, not when the median has moved.
The last row is the price of taking bursts at once. On an ample link the p99 was 260 / 208 / 226 ms, against 512 / 515 / 516, and once 486 against 541 with seven networks on five cores.

Three mistakes on the way: long and short trains shared one rotation, so one thin peer gave most long samples; trains that disagreed followed each other without end behind a shaper;
and on real hosts the median of three stuck at a tenth of the usual speed for 25 s. The speed is now the best of three, up to three times the median.

## Rules that we could not remove

Slow start is still what thin links and old peers get, so its rules stay. Without the delivered rate in the window, nine of admission's tests fail. Without `outgrown` two do,
and without `windowMemory` or the held payments' demand, one each. Without `hotSlack`, 3 of 60 `relays` runs refused needlessly, against 1.

## Thin links

The scorecard's thirteen kinds of thin, shrinking and overloaded runs, with 100 seeds each, had a miss in 242 of 1,300 runs both at 248c536e and with all changes. Runs with drops fell from 12 to 6.
No row is worse beyond its noise. At full load, with one seed each, `tight-links` went from 197 to 214 ms, and `lossy-links` from 292 to 310.

## The question for separate hosts

One machine shows little of this fault: five validators there had a p99 of 428 ms with a trace that took 3,301 ms on 40 hosts. And 40 validators at 25,000 a second do not fit on 32 cores.
So only 40 hosts can answer this. Do probes find a steady speed on real, busy links? Do bursts then stay under 250 ms, and is an overload shed without drops?

Forty four-core virtual hosts in five regions with real delays and 1,500-byte packets, 20 read nodes on five more, and five eight-core hosts of load, with shipped clients and a strict check.
Traffic passed tunnels on the hosts' own processors, whose speeds can differ by a factor of two. Each row is one run of 30 s at 25,000 a second, with about half through one moving lane.

| bursts | build | p99, ms | worst lane | sends refused |
|---|---|---|---|---|
| 2,000 every 1.2 s | 248c536e | 1,713 | 3,368 | 47,359 |
| the same | median of three trains | 454 | 598 | 0 |
| the same | best of three, no pacing | 471 | 618 | 0 |
| the same | that, and a congestion window three times as large | 404 | 484 | 0 |
| 2,800 every 1.7 s | best of three | 450 | 610 | 0 |
| 1,500 every 0.6 s | best of three | 407 | 492 | 0 |
| 2,500 every 1 s | best of three | 476 | 675 | 0 |

The last three traces were new. Their build lacked only the bound on hurried trains and the longer sparing of slow peers. No new build had a violation.
A step from idle to 44,000 a second, about 60% of these hosts' capacity, had a p99 of 324 / 340 / 321 ms in its first second.

**The goal of 250 ms is missed,** though the simulator gives 195 to 206. Admission is no longer what waits, since taking the pacing away changed nothing.
The prototype with faster signature checks took 298 on other hosts, so we suspect the checks of a burst, and then the congestion window. One run is too few to change that window.

## On eight-core hosts

With the vector verifier and 9,000-byte packets, bursts of 2,500 at 25,000 a second had a p99 of 225 ms, in one run. At 100,000 a second the busy lane held 11% of its sends for over 100 ms, and its clients hedged.
Probes showed 15,000 to 66,000 a second on links that carried 50,000 with under 25 ms of delay. The higher figure is all that a train can show.
So a link that delays sub-blocks by at most 20 ms now counts as at most half full, and the window opens as fast as the chain runs. In a model of a step to 125,000, the longest hold fell from 147 ms to under 20.
Doubling the delivered rate without that sign of room let in 630 to 720 ms of payments, and was rejected. The hosts' run has not been repeated.

Three rules then proved needless:

| rule | without it |
|---|---|
| a rate of 1.25 times what probes show | `bursts-small` is unchanged on five seeds. The window does that job. |
| `hotSlack`, once a thin link's busy lane [cuts small sub-blocks](bugs/known-hot-lane-refuses.md) | 0 of 150 `relays` runs refuse, with it or without. |
| the rush limit: twice a lane's part of the links | Eleven thin and hot kinds had a miss in 77 of 550 runs, against 75. A rush onto forty links of 20 or 50 Mbit/s dropped nothing either way, on four seeds each. |

`busySlack` and `busyBurst` stay: without the first, full links carry 62% of their capacity, and the second has a test that fails.

With all of this, and the other changes since c17d0f70, thirteen kinds on 100 new seeds had a miss in 150 runs against 177, and a drop in 4 against 6. No row was worse beyond its noise.
One of those drops was new in its kind: seed 7003 of `hot-lane-large` at 6dc650d5, after a proposer began 180 ms late. We have not traced it.
