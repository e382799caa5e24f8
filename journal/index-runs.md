# How fast the index is

> Area: speed. Earlier builds of the index: keeping up, queries and webhooks.

One run, of [the index](../docs/index.md) as it was at commit 68533ab. Later commits added a column and an index to the webhook messages, and moved SQLite's checkpoints out of its commits.
The figures marked † are from shorter runs after that. Since all of them, payments have gained one more index, [for requests](shop-mistakes.md#is-this-request-paid).
It makes a row about a tenth dearer to write in SQLite, and the long run has not been repeated with it.
Times are in milliseconds, and **misses are in bold**. The reports are in [results/index](results/index).

| aim | PostgreSQL | SQLite |
|---|---|---|
| 25,000 payments a second for 30 minutes, at most 2 s behind | at most 385 behind | at most 1,599 behind |
| with those 45 million stored, a page of history within 50 at p99 | 9 for the busiest shop, 30 for any | 9, and 25 |
| and a look-up by reference | 10 for the busiest shop, 7 for any | 12, and 10 |
| a webhook within 100 of its level at p99, at 1,000 a second, while storing 4,000 payments a second | 39 to 60, by level | 35 to 74 † |
| the same at 1,200 a second, while storing 25,000 | 99.6 provisional, 98 locked, **116** final | not measured |
| after revocations and kills, every account's rows add up to its balance | all of 3,836 † | all of 3,704 † |

**100,000 a second is not reached.** Since that run the index [writes on several connections](index-intake.md). Offered that rate of the retail mix for 48 s, with ten cores for PostgreSQL,
it stored **93,000** a second and fell **3.9 s** behind. It writes one batch at a time, and left half of those cores idle. On a host that was short of processor time, it stored **72,000** of the plain mix.

One endpoint for a group of 50,000 accounts, 50 ms away, got about 5,300 webhooks a second with everything on four cores. More were due, so the last came **69 s** late. None was missing, nor in a run with three kills.

## The run

Four validators, one read node and the load each had a virtual machine of their own, a few milliseconds apart. The load was the [built-in mix](../docs/testing.md#benchmarks) over 3 million accounts, in which the busiest shop
gets 8.5% of the payments. All 45,000,000 purchases were paid or declined, and nothing was revoked. The indexes followed the same read node at the same time, and held all accounts.

| | cores, memory | settings |
|---|---|---|
| PostgreSQL 15 and its index | 6, 24 GiB | `shared_buffers=2GB`, `max_wal_size=4GB`, otherwise the defaults |
| the index with SQLite | 4, 16 GiB | none |

The machines shared physical servers (AMD EPYC) with others, and their processors can differ in speed by a factor of two. A sync took under a millisecond. Each database was smaller than its machine's memory.
A larger database or a slower disk will do worse, and neither was measured.

## Keeping up

| | behind: p50 | p99 | most | stored | the index's peak memory |
|---|---|---|---|---|---|
| PostgreSQL | 87 | 186 | 385 | 17.4 GB | 62 MiB |
| SQLite | 295 | 1,120 | 1,599 | 11.2 GB | 576 MiB |

"Behind" is the index's own `behind_ms`, sampled ten times a second. By the wall clock, the newest partial block in the database was never more than 502 and 1,727 ms past its due time.
Neither index was ever stale. SQLite's process used over a core, so 25,000 a second is probably near its limit.
At this rate PostgreSQL grows by 830 GB a day, so divide a chain that busy among [shares](../docs/index.md#running-it). Old payments can be [dropped](../docs/index.md#dropping-old-payments).

## Queries

Each query is about a payment picked at random from the whole run, and its answer is checked. A page has up to 50 payments. The times include HTTP and decoding, on the index's own machine.

| p50, p99 | PostgreSQL | the same while storing 25,000 a second | SQLite |
|---|---|---|---|
| a page from a random time, busiest shop | 4, 9 | 6, 17 | 3, 9 |
| the same, any shop | 12, 30 | 17, 42 | 11, 25 |
| the latest page, any payer | 10, 21 | 14, 40 | 10, 21 |
| by reference, busiest shop | 4, 10 | 7, 16 | 5, 12 |
| by reference, any shop | 4, 7 | 5, 14 | 4, 10 |
| by id | 2, 5 | 1, 4 | 1, 4 |
| a day's totals, busiest shop | 78, 176 | 173, 214 | 466, 586 |
| a day's totals, any shop | 68, 103 | 49, 196 | 62, 463 |

The first and last columns are 3,000 queries of each kind from four clients, after the load. The middle one is 2,000 from two clients, with 40.6 million payments stored. Totals were asked only 60 and 40 times, so their p99 is the slowest.
Queries look in every [segment](../internal/index/database/README.md#payments) of their period, of which there were 43, so without a period they get slower as the table grows.

## Webhooks

The time runs from the read node's event for that level reaching a subscriber, to the webhook reaching an endpoint beside it. None was missing.

| p50, p99 | payments stored a second | deliveries a second | provisional | locked | final |
|---|---|---|---|---|---|
| PostgreSQL, 45 s each, after the half hour | 4,000 | 1,010 to 1,020 | 27, 39 | 28, 40 | 36, 60 |
| PostgreSQL, 60 s each, during the half hour | 25,000 | 1,215 to 1,255 | 66, 99.6 | 70, 98 | 89, **116** |
| SQLite †, 25 s each, the worst of three runs | 4,000 | 934 to 1,004 | 34, 51 | not measured | 43, 74 |

In the half-hour run SQLite's p99 was **117 to 265**, because of [its checkpoints](sqlite-checkpoints.md). The later runs had under a million payments stored, and one validator.
They used eight cores of a 32-core machine that was busy with other work, at load averages of 19 to 50.

A webhook is only sent once its payment is committed, so it waits for the whole partial block to be stored. An index for just the shops that take webhooks has less to store.

## Revocations and kills

`TestIndexAddsUpAfterRevocationsAndKills` runs the real program against five validators under load. In each round it cuts the index's node off together with the proposer, so that what the index holds is revoked,
and kills the index four times, moving it to other nodes. Then it adds up every account's rows, and compares that with the chain's balance. Two endpoints of the busiest shop verify their webhooks with the `standardwebhooks` package,
and what they hold for paid must be exactly the shop's history. `scripts/test index` runs it with 40 accounts and 150 payments a second. This is one run with 3,000 funded accounts, 3,000 a second and ten rounds, on the same busy machine:

| | kills | payments stored | accounts that add up | the shop's payments | revocations that it was told of |
|---|---|---|---|---|---|
| PostgreSQL | 41 | 103,320 | 3,836 of 3,836 | 8,235, none missing or extra | 200 |
| SQLite | 41 | 92,289 | 3,704 of 3,704 | 7,276, none missing or extra | 141 |

## Filling the past

After the run, a new index of one idle account read the 35 minutes of chain in two minutes: first from a node that had it all, and then from its own node, which kept ten minutes.
While it tried its own node too early, it logged four times that no node had the history, and carried on by itself. Filling an index of all accounts was not timed.

## Repeating it

`scripts/index-bench` runs these measurements on one machine. On separate hosts, [start the nodes](../internal/lab/hosts/README.md#load-from-several-hosts) and an index with `--webhooks-allow 127.0.0.1/32`, and then:

    kestrel load --validators $VALIDATORS --readers $READER --rate 25000 --duration 30m --seed 1

    kestrel index-bench lag http://127.0.0.1:7600 --duration 30m
    kestrel index-bench webhooks http://127.0.0.1:7600 --node $READER --level final     # during the load
    kestrel index-bench verify $DATABASE --node $READER                                 # after it
    kestrel index-bench queries http://127.0.0.1:7600 --count 3000                      # after it
