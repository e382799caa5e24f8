# A very busy lane refuses although its link has room

> Area: load.

This entry records a fault's cause and its fix, and what is known of the other seeds that failed in a sweep of 100,000.

**Found by** `kestrel sim --seeds 100000`, in which 33 seeds failed. Seeds 2144, 3333, 5499 and 9536 were traced, and 18 more fail with the same message.

**How it shows.** One lane of 16 to 20 gets 600 payments a second, which is three quarters of all. Its uplink is only 50 to 60% used, and yet it refuses.

**Cause.** The lane sends most of a beat's payments as one sub-block. Its five or six copies take about 50 ms to leave, and a relay then sends up to seven more. So the lane is about 100 ms late without any standing queue, and its limit is meant to keep that under 85.
The proposer has its copy first, and names it. Some of the others then ask the owner for it, and the answers fill its link for another 100 ms. At 170 ms late the limit falls to 5 a second.
That reading stays until a newer sub-block replaces it, while the link is idle. The payments that are held then reach their 500 ms, and are refused.

**What was tried.** Asking the owner last cured 3 of 12 failing seeds, which any change might. Cutting at 16 payments while only this lane is late cured 11.
It has since been judged on f32c6689, with "late" as a lane delay over 60 ms while the links are not busy and the other lanes not full. It cured all four traced seeds. On fresh ones:

| runs | row | without | with |
|---|---|---|---|
| `relays`, which shows this bug, seeds 200001 to 201000 | needless refusal | 49 of 1,000 | 7 of 1,000 |
| `hot-lane-large`, seeds 501 to 550 and 1001 to 1300 | too little carried | 72 of 350 | 18 of 350 |
| the same | unfair | 14 of 350 | 28 of 350 |
| `hot-lane`, `overload-uplink` and the three `thin` kinds, 50 seeds each | any miss | 37 of 250 | 36 of 250 |
| `4-links-shrink`, `tight-links` and `region-squeezed` at full load, 2 seeds each | all | | within the noise |

That version was not kept, because unfair runs grew in both sets of seeds.

**Fix.** A lane with over twice the average rate cuts at 16 payments as soon as it is 10 ms late, unless probes show a fast link, or all links are busy. That cured seeds 1059881 and 1099893.
Needless refusals fell from 4 of 150 `relays` runs to none. In `hot-lane-large`, runs with a miss fell from 4 of 50 to none, and unfair ones from 2.

**The other seeds** were only read, and not traced to the end.

| seeds | what they show |
|---|---|
| 9189, 28377 | A bulk payer's lane carries too little. In 9189 it is 60 to 85 ms late, and its own limit holds it below what the processors could check. |
| 21022, 91936, 91977 | Overloaded disks: 78% is carried where 80 is asked, a verdict takes 1,559 ms while the backlog is over 300 ms, and one lane refuses for too long afterwards. |
| 19148, 49510, 94603 | 19 or 20 validators on narrow links that lose 1%. In 49510 locks fall behind, and fetched history adds to the traffic, until lanes close and the proposer is replaced. |
| 21800 | Beside a lane that outgrows its link, another refuses as `cut_off`. |
| 34295 | After a crash, two validators campaign in one round. The first wins, and no time is lost. |
| 96087, 97051 | These were halts: see [an old disk's guess](old-disks-guess-costs-a-proof.md). |

**Test.** `TestABusyLaneOnAThinLinkSendsSmallSubBlocks`.
