# Shedding an overload

On 40 hosts, a ramp to 160,000 a second at 248c536e turned 4.5 million purchases into 12.8 million sends. Goodput fell by a fifth, 1,126 accepted payments were dropped, and shoppers waited up to 10 s after the rush.
The drops came with takeovers: a backlogged validator became the proposer, and closed a block without the sub-blocks that it was still checking.

## What each change gains

The scorecard's `flood-uneven` offers twelve slow and very uneven hosts about three times their capacity for 10 s. Each row is 24 seeds. The last column is the mean p99 of purchases made 3 to 4 s after the rush.

| change | sends refused, thousands | takeovers a run | runs with drops | runs with late verdicts | never paid, thousands | afterwards, ms |
|---|---|---|---|---|---|---|
| none | 361 | 1.8 | 5 | 4 | 25.9 | 8,224 |
| `hint`: pauses by sends over admissions | 133 | 1.4 | 0 | 4 | 29.1 | 7,246 |
| `stay-open`: do not close while checking what is due | 359 | 1.8 | 2 | 1 | 25.4 | 8,196 |
| a backlogged validator is the last candidate | 359 | 0.8 | 3 | 1 | 25.5 | 8,126 |
| those three | 133 | 1.0 | 3 | 2 | 29.1 | 6,990 |
| and new purchases go first | 126 | 1.2 | 2 | 1 | 30.5 | 2,370 |
| and old ones get only spare time | 128 | 0.6 | 2 | 0 | 33.2 | 1,805 |
| and pauses go by the crowd turned away | 132 | 0.7 | 1 | 0 | 33.1 | 1,274 |
| and take at most half of a purchase's life | 169 | 0.7 | 0 | 0 | 30.0 | 2,279 |
| **and only while a crowd is returning** | 179 | 1.0 | 0 | 0 | 30.0 | 1,067 |

All carried 86 to 89% of the mean capacity. Counts of a few runs are within noise.

- **No pause lets new shoppers recover.** The crowd that a rush leaves is itself an overload until it expires. Only priority does: on equal hosts new purchases took about 320 ms from the first second on.
- **A node cannot see that a send is a repeat,** so it goes by the time that the purchase has left. One with a long lifetime therefore counts as new for longer, and one with a short lifetime never does.
- **The price is more expired purchases.** In `rush-on-slow-hosts` 37,684 were never paid, against 18,508, while the last second's p99 fell from 8,401 to 312 ms. In `links-shrink` the p99 rose from 7.6 to 9.2 s.
- **The first version was too eager.** A few old purchases kept a lane refusing after its links had healed, in 35 of 100 `shrink` runs against 6. And a lane that had just opened after a halt gave pauses of seconds, for a p99 of 6.6 s against 3.5.
- **`stay-open` holds only in an overload, and for a second.** Otherwise one lane could stop the chain by keeping a sub-block in the checks.
- **A refusal still follows one look-up in memory,** since a purchase that has executed must get its receipt. An expired one still searches the history.

## On 40 hosts

These are the hosts of [the bursts' runs](bursts.md), whose capacity was about 76,000 a second. Each row is one run.

| load | the chain carried | dropped after acceptance; takeovers; `cut_off` | slowest verdict, by the check | the load's own lag |
|---|---|---|---|---|
| 110,000 for 30 s | 76,000, falling to about 62,000 | 0; 0; 0 | 1.4 s | 1.3 s |
| 220,000 for 30 s | 75,000, falling to about 38,000 | 0; 0; 0 | 7.4 s | 8.7 s |

Both failed the check: the first with 1,026 sends unanswered at its end, and the second with late verdicts. After the first, the median was 324 ms within 3 s, but the p99 took 14 s to recover.
Many sends arrived after their expiry, 380,000 and 1.7 million, so they had queued for seconds in the load or in a validator's connection. That is not traced. The search of the history is the first suspect.

A flood of 80,000 a second on one lane gave the other lanes a p99 of 3.3 s, and 1.2 s if it came from one payer. The check saw no verdict over 1 s, and the load ran 0.6 s late.

## One core each: not cured

Three validators with one core each were offered 56,000 a second for 15 s by shipped clients, on a quiet machine.

| | final a second: early, then late | sends refused as `overloaded` |
|---|---|---|
| 248c536e | 18,300, then 9,600; 16,200, then 5,600; a third run's load was starved | 1.1 to 1.3 million |
| with these changes | 25,000, then 15,600; two more runs had not ended after 75 s | 29,000 |

More is carried, but the queue has moved. The validators hardly refused, the median wait grew by about a second in each, and new purchases still waited seconds 14 s after the rush, which is longer than before.
It seems that a validator whose only core is full stops reading its connections, so that admission never sees the excess. We have not shown that, nor which change brought it on.
Admission should count the time that a send has waited unread.

## On 32 cores, the hidden queue is the load's own

On one 32-core machine, 100,000 a second gave verdicts of 14.5 s while lanes went on accepting. In six such runs every read node was level with the validators.
In three more we looked inside the load. It used about ten cores, with over 50 goroutines waiting for one, and in two of them its sockets held up to 16 MB unread. An open loop keeps sending while it falls behind in reading.
