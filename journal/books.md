# Books for 50,000 merchants

> Area: clients. Balances are worked back from a node's, and a background task adds up flows between sets of groups.

**The problem.** Totals and statements took one account each, and had no balances. The aims, with 10 million payments: a group's totals for a day in 2 s, and all its statements in 5 minutes.

## Balances

| option | |
|---|---|
| A running balance in each row | It needs the genesis's accounts, and a look-up for each payment. An index that begins late has no start. |
| Saved balances for each day | A write for each active account, which restores, successors and dropped months must all keep right. |
| **A node's present balance, less the rows since** | Chosen. It stores nothing, and needs nothing from before the period. |

The price: a statement with balances needs a current node, and an old period reads all the account's later rows or saved totals. A row that is missing from the database would shift earlier balances unnoticed, unless one went below zero.
At 50 balances a second a group would take 1,000 s, so nodes got `kestrel_balances`. It takes 15 s, nearly all of it that same limit.

## Totals

Adding up the members reads nearly every row, since few shops are busy enough for saved totals: in the profile of a run of statements that was about 50 s of a core. Counting in the writer would slow the intake, and miss a group that is made later.
So a background task reads final rows back, into sums for each quarter of an hour and each pair of *labels*. A label is the set of an account's groups, so overlapping groups count nothing twice, and one table serves totals, fees and flows.
A change of members recounts only those accounts. Totals then take 22 to 31 ms. Neither a recount at this size nor the task's cost to the intake was timed.

## All statements

Everything shared two cores of a busy machine. Each is one run.

| database | entries are read | camt.053 | CSV |
|---|---|---|---|
| SQLite | as pages of history: four queries, 20 columns | 255 s | 278 s |
| PostgreSQL, at a load average near 90 | with two queries, 12 columns | 331 s | |

In SQLite's two runs the index used 670 s of processor time, of which 200 s fetched pages and 110 s parsed SQL. The command spent 140 s on fetching and formatting. That led to the leaner query, whose gain alone was not measured.
Two runs of PostgreSQL on all cores, at load averages of 60 to 570, were cut off unfinished after 4 minutes, set-up included. So it is not known whether more cores help.

## camt.053

An account's id has at most 34 characters, and an amount five decimals. At first a sixth decimal was an error, but then a stranger's millionth would have stopped a whole group's month end.
No package that we looked at in Debian or npm has ISO's schema for camt.053. At first the test adapted Debian's for camt.052, which has the same entries and balances. The Go module moov-io/iso20022 carries the real one, and statements passed it unchanged.

## Every command at full size

One group has 50,000 merchants, and 10 million sales in one day. A tenth of them have a fee, and the busiest shop has 880,000.
The node, the index, the database and the command all shared two cores of a busy AMD EPYC, and the output was counted, not stored. Each figure is one run, and **the miss is in bold**.

| command | aim | SQLite, at 574c6800 | PostgreSQL 15, at bd57e853 |
|---|---|---|---|
| the day's totals | 2 s | 22 ms | 31 ms |
| the settlement | | 24 ms | 34 ms |
| camt.053 of a shop with 160 sales | | 35 ms | 64 ms |
| camt.053 of the busiest shop | | 13 s | 17 s |
| all members' balances at a date | | 15 s | 15 s |
| all members' camt.053 | 300 s | 255 s | **331 s** |

    go test ./internal/cli -run '^$' -bench Books -benchtime 1x -timeout 1h -books.payments 10000000 -books.database FILE_OR_URL
