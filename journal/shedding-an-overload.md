# Shedding an overload

> Area: speed. Refused wallets wait longer, new purchases go first, and a backlogged validator does not take over.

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
Many sends arrived after their expiry, 380,000 and 1.7 million, so they had queued for seconds in the load or in a validator's connection. [Two causes](#one-core-each-sends-that-wait-unread) have since been mended, but these runs have not been repeated.

A flood of 80,000 a second on one lane gave the other lanes a p99 of 3.3 s, and 1.2 s if it came from one payer. The check saw no verdict over 1 s, and the load ran 0.6 s late.

## One core each: sends that wait unread

Three validators with one core each were offered 56,000 a second for 15 s by shipped clients. They hardly refused, and sends waited for seconds in their sockets, where admission cannot see them.
We first blamed the changes above. But the load had changed too, and 248c536e does the same under the new one. There were two causes.

- **A crowd's connection read one message for each pass of the scheduler.** An address with over 32 connections gave way to all other work before each message, and the load's taps make its address such a crowd. So would a proxy's clients.
  A connection now keeps its turn for 10 ms, and for less if over 32 are waiting, so a crowd gets what 32 connections would. Exempting sends would let thousands of connections starve the node again.
- **Each expired send read its whole second of the index,** about 400 KB. That took 26 to 55% of the core late in the rush, and made more sends late. The row is now kept until the next final block or garbage collection.
  Refusing without the look-up would deny a paid purchase its receipt.

Each row is one run, with the same load program. 'Dropped' is the load's count, which includes purchases whose only answer was `expired`. The last column counts the seconds, of the 15 after the rush, whose median wait was over 1 s.

| validators | taps | final a second: early, then late | `overloaded`, thousands | dropped | slow seconds |
|---|---|---|---|---|---|
| 248c536e | yes | 28,200, then 15,500 | 35 | 13,877 | 12 |
| | yes | 24,000, then 7,300 | 18 | 1,115 | 15 |
| | no | 20,400, then 5,800 | 1,128 | 48,097 | 9 |
| | no | 21,600, then 7,700 | 1,103 | 15,458 | 12 |
| the changes above | yes | 36,700, then 22,100 | 2 | 78,144 | 9 |
| | no | 26,100, then 6,900 | 1,115 | 9,027 | 4 |
| and turns | yes | 20,900, then 10,900 | 834 | 33,739 | 11 |
| **and the kept row** | yes | 27,400, then 12,600 | 1,280 | 0 | 3 |
| | yes | 18,000, then 21,300 | 909 | 1,774 | 4 |
| | no | 28,800, then 9,700 | 1,410 | 0 | 0 |
| | no | 25,100, then 10,700 | 1,312 | 0 | 1 |

The machine was busy with other work, and in seven of these runs, the last five among them, the load's own p99 lag was over 100 ms. So the rates are rough.
Refusing costs goodput: the run that refused least carried most. Goodput still falls late in the rush, up to 1.3 MB still lay unread at times, and 92,000 to 173,000 sends were still answered `expired`.
Admission does not yet count the time that a send has waited unread.

## On 32 cores, the hidden queue is the load's own

On one 32-core machine, 100,000 a second gave verdicts of 14.5 s while lanes went on accepting. In six such runs every read node was level with the validators.
In three more we looked inside the load. It used about ten cores, with over 50 goroutines waiting for one, and in two of them its sockets held up to 16 MB unread. An open loop keeps sending while it falls behind in reading.

## A flood that moves from lane to lane

A gateway that is refused moves on, so one lane's flood overloads each lane in turn, and each first holds all its shoppers for 500 ms.
These are twelve simulated validators that can check 4,500 a second, with 1,500 of ordinary load and a flood of 5,000. Cells are means of five seeds, for a flood of many payers and then of one.

| change | other lanes' p99, ms | refusals after over 100 ms | never paid |
|---|---|---|---|
| none | 1,021; 756 | 23,025; 12,556 | 6,413; 7,047 |
| hold for only 60 ms once the chain has been short for 500 | 7,427; 685 | 1,143; 1,248 | 5,672; 6,250 |
| refuse once more are held than the limit allows in 500 ms | 5,758; 659 | 303; 212 | 5,488; 6,551 |
| **`chain_full`: a client with a crowd of such refusals stays** | 719; 719 | 634; 955 | 8,228; 8,508 |
| that, and the short hold after 2 s | 719; 718 | 640; 955 | 8,224; 8,504 |

Quicker refusals alone only make the flood move faster, and the short hold also refused within capacity in a test. So the first refusals of an overload still wait.
The node must say that the chain is full, because moving is right when only one link is. The price is that more of the flood expires. Shoppers in the very lane of one payer's flood had a p99 of 1,165 ms, where before over 1% had expired in four runs of five.

One run showed an older fault. While only the returning crowd was refused, the queues were short, the lane forgot that load was the cause, and it said `cut_off`.

## Sends that wait unread, again

With cheap signatures, reading sends can be the bottleneck. One validator on one core was offered 50,000 a second. It refused none as `overloaded`, 1 MB lay unread, and the median wait was 2 s.
Clients then send again, and the repeat of a paid purchase costs a single signature check and a read from the store.

A connection now times marks through the kernel's queue. Once those have been 50 ms late for half a second, it refuses the sends that have waited that long. Short reads would need no system call, but say nothing beneath TLS.
These refusals, and those of a lane in a lasting overload, now come before the look-up. A paid purchase's repeat may therefore be `overloaded`, which says nothing about the purchase.
At 70,000 a second that validator refused 439,000 sends and carried about 50,000. Its load was starved, so we have no fair figure for the waits.

A returning crowd now also yields to the door's own queue of checks. In simulated runs at twice the capacity, the p99 five seconds after a rush fell from 1,040 ms to 372, as a mean of five seeds, of which three did not change.

## The idle seconds after a rush were the load's

Three validators with one core each were offered 76,000 a second for 15 s, about twice their capacity, on a quiet machine with 32 cores. Afterwards they stood idle for seconds while a crowd waited.
The load swept all waiting purchases on one goroutine, and then rested as long, so the repeats came in clumps. It now sweeps on several, and sends as it goes. The nodes are the same in both rows.

| the load | final a second: early in the rush, then at its end and after | never paid, thousands | sends `expired`, thousands |
|---|---|---|---|
| one sweep | 21,500, 17,100 / 26,500, 15,600 / 28,800, 16,900 | 730 / 663 / 602 | 82 / 64 / 36 |
| several | 34,300, 47,100 / 43,400, 44,500 / 45,000, 43,200 | 305 / 226 / 256 | 24 / 30 / 4 |

In the second row nothing was dropped, and 4 / 1 / 0 sends were told `cut_off`. The worst 3 s carried only half to two thirds of the best, since each core also refused about 40,000 sends a second.
New purchases had a median of 240 to 660 ms for 6 s after the rush, while the crowd was served. In both rows an overloaded lane refused expired purchases before their signature check, which we did not time alone.
