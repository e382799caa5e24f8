# The index writes on several connections, and one commit shows the rows

> Area: clients. The index writes on several connections, drops months behind a horizon, and gives a group one endpoint.

**The problem.** [The index](../docs/index.md) should store 100,000 payments a second in PostgreSQL, at most 2 s behind. It wrote on one connection, and so on one of the server's cores.

**The roofline.** One `COPY` of a million rows into PostgreSQL 15 took 1.9 µs a row for the table, 1.2 for its primary key, and 3.2 to 3.9 for each of five other indexes.
That is 21 µs, or 2.1 cores at the aim. A fee's row in `parties` adds about 15. Leaving `position` out of an index changed its cost by under 1 µs, in either direction.
So no trimming fits one connection. The machine was busy with other work.

**The design.** Up to eight more connections, the copiers, each commit a share of a batch's rows. The Writer then commits the head, the cursor and the webhook messages. Every query already stopped at the head.

- A copier joins only if it sees the Writer's open transaction on its own server. Its commit therefore comes earlier in the same log, and no crash, standby or subscriber can keep the head without the rows.
- Each transaction first waits for earlier copiers, and deletes what lies beyond the head. Doing that only at a start would miss a second index's leftovers, and those in a restored dump.
- A copier that cannot connect, or would queue behind a restore, leaves its share to the Writer.

| `BenchmarkApply`, with the server on the same four busy cores; one run each | plain | with a fee |
|---|---|---|
| one connection | 25.5 µs a payment | 40.0 |
| eight copiers | 10.8 | 18.4 |

**Not built.** Two-phase commit is off in a stock server, and its commits still show one by one. One packed row for each block could not be read with SQL.

**Behind a real chain.** These are single runs of `scripts/index-bench` on one quiet 32-core machine, which ran everything: 100,000 offered a second for 64 s, over 3 million accounts.

| four validators | stored a second | most behind |
|---|---|---|
| plain, the first 16 s | 101,000 | 1.6 s |
| plain, the whole run, with two kills and 11,000 webhooks a second | 65,000 | **9.9 s** |
| retail, 8 copiers, the first 32 s | 55,000 | **4.4 s** |
| retail, 16 copiers, the first 32 s | 63,000 | **5.2 s** |

In all three runs the chain itself failed to answer the load, and in the retail ones nothing more was stored after 32 s. So they do not show the index's limit.
With 16 copiers, as also in the plain run, they often waited for each other at the log and at index pages, so the number stayed at eight.
The plain run's 4,190,719 rows agreed with the read node's history.

One validator should have left more cores. But over 100 s of the plain mix, with 13,000 webhooks a second for a third of it, the index stored **69,000** a second and ended **25 s** behind. It stored 80,000 before the webhooks began.
That machine was short of processor time, and the load again went mostly unanswered.

**On separate cores.** One validator and the read node had ten cores, the load seven, the index five and PostgreSQL ten, with
`shared_buffers=2GB`, `max_wal_size=32GB`, `wal_buffers=256MB` and `wal_init_zero=off`. The nodes had `--reserve-memory 2000`, and there were no groups or webhooks.

| 100,000 offered a second; one run each | stored a second | most behind | cores used by PostgreSQL, and the index | compared with the history |
|---|---|---|---|---|
| retail, 48 s | **93,000** | **3.9 s**, and growing | 4.7, 0.9 | all 4,800,000 rows agree |
| plain, 56 s, while the host withheld a sixth of the processor time | **72,000** | **16 s** | 3.9, 0.5 | cut off by a time limit |

So **the aim is missed**. In the retail run the chain answered every purchase, and the stop after 32 s did not come back. Its cause is unproven, but those earlier chains were overloaded.
The limit is that batches take turns. On average only about half of the eight copiers were at work: none runs while the Writer looks up refunds, makes entries or commits.
The next thing to try is to prepare a batch while the last is being copied.

**On separate hosts.** PostgreSQL had eight virtual cores, with the same settings but `max_wal_size=8GB`, and the index four. Each run offered 100,000 a second for 45 or 60 s.
A copier used to make all its rows before it sent any, and now makes them as it sends. Each pair ran in turn.

| stored a second, before and after that | plain | retail |
|---|---|---|
| PostgreSQL 15 | 87,000, 82,000 | 46,000, 48,000 |
| PostgreSQL 18 | 83,000, 87,000 | 49,000, 77,000; 62,000, 67,000; 64,000, 67,000 |

The change gains about 5%. The 77,000 is probably the host's doing, whose speed varied that much. **Every run missed the aim,** and ended 7 to 33 s behind.
The server's cores were 55 to 70% busy, so at this cost no overlapping of batches would bring the retail mix far past 100,000 on eight. Give it sixteen, which we have not tried.

Nine of the twelve databases agreed with the node's history as far as they had got. In three the totals were too large, because the comparison held an index that was still writing against an earlier block. The last four runs had the mended comparison, and agreed.

**Two scans that the retail mix showed.** PostgreSQL 15 keeps an index's order under `key = ANY (…)` only if the key is its first column, and the indexes of `parties` began with the side.
So every history read every fee: 170 ms for a reference among 135,000 payments. A hold's status read all holds likewise. `TestALookUpReadsNobodyElsesRows` counts the rows.

## Dropping months

Partitions would drop a month at once. But SQLite has none, and a logical subscriber would need each new one made by hand. So a horizon hides the month at once, and a sweep deletes its rows:
117,000 a second with the retail mix and 236,000 with fees alone in PostgreSQL, before its vacuum, and 36,000 in SQLite. The price is PostgreSQL's limit of 32 TB for a table, which is about two weeks at 100,000 a second.

A payment that outlives the horizon keeps all its refunds. The first version kept their rows but left them out of the list, from which the clients work out what may still be refunded.

## One endpoint for a group

At 32 requests in flight, a receiver 50 ms away gets 640 messages a second, and 5,000 need 250. A group's window therefore grows to 1,024, and a courier records results while it sends.
Messages are ordered by payment and member, so a sale's does not wait for its fee's.

In the plain run above, 50,000 accounts caused 11,244 messages a second for 21 s. None was missing after two kills, but the last came **36 s** late.
In the run with one validator, 58,928 of about 430,000 had not arrived after a minute's wait. So the script now waits for up to 15 minutes. Two runs of 90 s followed, with the chain, the server and the receiver on four cores.
Each compared 30 s of the node's events with what arrived, and ended with no message pending.

| messages caused a second | kills | compared | missing | delivered a second | late: p50, most |
|---|---|---|---|---|---|
| 16,462 | 3 | 493,867 | 0 | 3,000 to 5,000 under load, and 9,000 once the index had caught up | **52 s, 156 s** |
| 6,316 | 0 | 189,507 | 0 | 5,300 | 0.6 s, **69 s** |

Large amounts go first, so in an overload the smallest wait until it ends. That fits the 58,928. Each fetch reads the messages in flight again, which is the next thing to save.
