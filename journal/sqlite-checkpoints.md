# SQLite's checkpoints run beside the writer

> Area: clients. A second connection copies SQLite's log into the database, so that no commit holds up the webhooks.

**The problem.** On SQLite, [webhooks](index-runs.md#webhooks) were as quick as on PostgreSQL at the median, but took 117 to 265 ms at p99, against an aim of 100.
SQLite appends commits to a log, and the commit that finds the log full copies all of it into the database file. That is a *checkpoint*. Ours was set to 256 MiB,
so that a page which changes often is copied seldom, and so one commit in some dozens took a fifth of a second.

**The choice.** Another connection now copies what it can, ten times a second, without a lock that the writer needs. The log can only start again once all of it is copied, which may never happen
while commits keep coming. So the writer's own checkpoint stays, and finds little left to do. A smaller log was not tried: it would put a shorter checkpoint into more commits.

Each run stored 25,000 payments a second for 30 s, and then 4,000 a second while it timed about 1,000 webhooks a second, 25 s for each level. The two builds took turns, on eight cores of
a 32-core machine that was busy with other work (load averages of 10 to 77). Times are in milliseconds, and [the reports](results/index/sqlite-checkpoints.jsonl) have the rest.

| three runs each | in a commit | beside the writer |
|---|---|---|
| provisional webhook, p99 | 271, 184, 206 | 35, 51, 51 |
| final webhook, p99 | 235, 229, 260 | 46, 66, 74 |
| behind at 25,000 a second, p50 | 169, 90, 102 | 172, 152, 114 |
| behind at 25,000 a second, most | 702, 425, 345 | 573, 513, 424 |

**What it costs.** A page is copied more often, so the disk has more to write; how much was not measured. At 25,000 a second the index may be a little further behind, though the runs differ by more than the builds do.
The half-hour run was not repeated.
