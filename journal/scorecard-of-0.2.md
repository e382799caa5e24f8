# The scorecard of 0.2

> Area: speed. The simulated rows that have become worse, mostly on links that are too thin.

All 5,108 simulated runs were made at 63cea67a, and none broke a rule of safety. [The earlier record](results/scorecard-83887e5e.jsonl) is from 83887e5e, 214 commits before 0.1.0.
Of 687 rows, 33 are better beyond their noise, and these 13 are worse. The simulator has changed too, so a difference need not be the product's. [Two were traced](#the-two-worst-rows).

| kind | row | before | now | noise | seed |
|---|---|---|---|---|---|
| shrink | needless refusal | 1 of 100 | 9 of 100 | ±8 | 7 |
| links-shrink | paid p99 of the worst second, ms | 8027 (7993 to 8053) | 9782 (9709 to 9820) | ±241 | 3 |
| links-shrink | paid p99 of the worst site, ms | 7660 (7631 to 7700) | 9283 (9210 to 9327) | ±230 | 3 |
| links-shrink | paid p99, ms | 7618 (7592 to 7650) | 9251 (9170 to 9306) | ±229 | 3 |
| region-squeezed@north-america | sends refused as cut_off | 12791 (10676 to 14613) | 35148 (32138 to 38494) | ±9981 | 2 |
| regions-squeezed | paid p99 of the worst second, ms | 8369 (7833 to 8777) | 9837 (9760 to 9879) | ±1300 | 2 |
| regions-squeezed | paid p99 of the worst site, ms | 7937 (7414 to 8264) | 9457 (9368 to 9519) | ±1234 | 3 |
| regions-squeezed | paid p99, ms | 7850 (7299 to 8227) | 9323 (9286 to 9354) | ±1299 | 3 |
| rush-on-slow-hosts | paid p50, ms | 5964 (5912 to 6035) | 8183 (8118 to 8233) | ±231 | 1 |
| rush-on-slow-hosts | purchases never paid | 18162 (17955 to 18521) | 34021 (33310 to 34937) | ±2361 | 1 |
| tight-links | paid p99, ms | 198 (197 to 199) | 216 (210 to 219) | ±14 | 1 |
| tight-links | purchases sent twice | 5.3 (0 to 16) | 157 (124 to 193) | ±95 | 3 |
| tight-links | slowest verdict, ms | 594 (584 to 608) | 670 (666 to 677) | ±37 | 2 |

Most are about links that cannot carry the load. Real processes show that too. When all uplinks shrank to about 0.5 Mbit/s, 23 to 257 of 6,200 accepted payments were dropped, where 0.1.0 dropped none in four runs.
Leaving out the probes, the seals and jumbo packets brought that down to 0, 4 and 48, so the new background traffic is the likely cause.

## The two worst rows

We bisected the 786 commits between the two records.

**`rush-on-slow-hosts` is the price of a choice.** Nearly all of it came with 6ba0b359, which makes refused purchases wait for up to 4.5 s, and yield to new ones. They last 10 s, so more of them expire. In seed 1:

| | its parent | 6ba0b359 | 64c66e6e |
|---|---|---|---|
| purchases never paid | 18,539 | 35,944 | 34,937 |
| p99 of new purchases in the last second, ms | 8,486 | 292 | 381 |
| sends refused as `overloaded` | 482,847 | 263,102 | 283,318 |
| carried during the rush, % of capacity | 98 | 98 | 98 |

**`shrink` has really become worse, in more than one step.** A hundred seeds were too few to tell, so these are 500 fresh ones:

| commit | 83887e5e | 09f58e45 | 76e59170 | ceffc438, the next | 7f624532 | early in 0.3 |
|---|---|---|---|---|---|---|
| runs with a needless refusal | 13 | 17 | 28 | 47 | 45 | 39 |

In the four such runs among the first 60 seeds, the refusal came 2.0 to 2.3 s after the links had recovered. In the three that we read, the lanes were only then dropping their limits.
ceffc438 refuses a purchase with under a second to live while the lane still remembers an overload, and the simulator's own wallets send such purchases. Without that rule, c80168d2 has 29 such runs. The rise from 13 to 28 was not traced.

The later [cures for drops in an overload](tracing-overload-drops.md) had no part in it. `kestrel sim --weather shrink --seeds 500 --failures 500` lists the same counts at 64c66e6e and at c0cc41ff: 65 misses, of which 43 are needless refusals and 14 late verdicts.
So it does at c0cc41ff without the proposer's wider wait, or without its rule against skipping a slot.
