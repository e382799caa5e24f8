# The index's SQL keys start with a segment number

> Area: clients. The index's SQL keys start with a segment number, so writes stay in one place. Both designs were run for 30 minutes.

**The problem.** [The index](../docs/index.md) must store 25,000 payments a second in PostgreSQL, and still find an account's page or a reference within 50 ms among 45 million.
That takes B-trees on the payer, the payee and the reference. Payers and references are as good as random, so each payment changes a different page of each tree. Once the trees outgrow
the database's buffers, a payment costs whole pages: PostgreSQL writes the page out, and copies all 8 KB into its log the first time that it changes after a checkpoint.

**The two designs.** Both key the trees by a 40-bit hash, which keeps them to about 40 bytes a row.

- *One range.* An account has one key for ever. A query descends the tree once, and writes land anywhere.
- *Segments.* The table is cut into runs of about a million payments, and the run's number goes in front of the hash. Writes land only in the newest segment's 130 MB or so, and a query descends once for each segment.

Commit 68533ab has both: its hidden flag `--segment-rows 1000000000000` gives the first. They followed the same read node at the same time for 30 minutes at 25,000 a second,
each on a six-core virtual machine with 24 GiB, `shared_buffers=2GB` and `max_wal_size=4GB`. That is one run, and the two machines may not have been equally fast.

| | one range | segments |
|---|---|---|
| most behind, in minute 1 | 0.3 s | 0.3 s |
| in minute 5 | 3.1 s | 0.2 s |
| in minute 20 | 12.6 s | 0.2 s |
| in the whole run | **126 s**, and growing | 0.4 s |
| payments stored a second, in minute 29 | 18,900 | all 24,500 |
| log written for each payment, in minute 29 | 7.7 KB | 0.6 KB |
| written to disk in the first 29 minutes | 260 GiB | 60 GiB |
| a payer's latest page with 45 million stored: p50, p99 | 5.1, 11.3 ms | 7.0, 13.8 ms |
| a look-up by reference | 1.9, 4.3 ms | 3.0, 4.8 ms |
| the busiest shop's daily totals | timed out after 10 s | 78, 176 ms |

The pages and look-ups here are 1,000 of each from one client, just after the run, while the first design was still catching up. The totals say less about the keys: they are saved as each segment
becomes final, and the first design has no such moment. It would have needed another scheme.

**Why segments.** They cost a query one or two milliseconds, and the cost of a write does not grow with the table. More memory for the first design would only move the point at which it fails.
For the first two minutes the two looked the same, so a short benchmark would have chosen the wrong one. The flag was removed afterwards.

**What it costs.** A query without a period probes every segment: 43 here, and about a thousand at a billion rows, which was not measured. Somebody who writes SQL by hand has to compute the keys, as [the schema](../internal/index/database/README.md) shows.

**Not built.** PostgreSQL's partitions would give the same locality, but SQLite has none, and segments let both share one schema and one set of queries. A running total for each account and day would add two
random updates to every payment. Plain addresses as keys would be easier to read, but were estimated to add a quarter to the database.

**A wrong guess.** We expected SQLite to fall well short. With segments it held the full 25,000 a second, at most 1.6 s behind.

**What was missed.** While it stores 25,000 a second, the index sends webhooks for final payments 116 ms after their level at p99, against an aim of 100. They wait for the closing partial block's 2,500 rows to be committed,
and then a whole block's messages go at once. Several writing connections might shorten that, but the rows and the cursor would no longer share a transaction. [All the figures](index-runs.md).
