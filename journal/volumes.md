# A few large files for history

> Area: state. History moves out of Pebble into a few large files, so their number hardly grows.

## The problem

At 25,000 payments a second Pebble gained 2.9 files a second, which is 250,000 a day in one folder. It lists and checks them all when it opens.
Large rows went to its blob files, one for each 8 MiB memtable, and those are never merged unless they hold garbage.

## Options

- *Larger memtables.* 256 MiB would still make about 2,000 files a day, and 300 read nodes could not share a machine. Not built.
- *No blob files, and large tables.* Each table of ours grows at its own end, so every flush spans them all, and compactions would rewrite the bodies many times. Not built.
- *Write large values straight to a log of our own,* and only pointers to Pebble. A vote would wait for two syncs. Worse, Pebble may make a pointer durable
  before its value is, and cannot undo a batch. Not built.
- *Write to Pebble as before, and move the values out soon after.* This was built. go-ethereum's freezer is similar, but waits until blocks are old.

Moving within a fraction of a second means that a row is usually replaced by its pointer while it is still in the memtable. So a value is
written twice, to the log and to a volume, as it was before. The pointer takes the row's own key, so reads, bounds and range deletions needed no change.
A move has no state to recover. If a crash undoes it, the row stays in Pebble for good, which is at most a few megabytes for each crash.

## Measurements

The store was driven on a file system in memory, with the rows of a chain at 25,000 payments a second and values, memtables and volumes a hundred or so times smaller.
Keys and pointers, which are what Pebble keeps, had their real size and number.

| partial blocks (hours of chain) | Pebble's files, keeping all | volumes | Pebble's files, keeping one hour | volumes |
|---|---|---|---|---|
| 100,000 (2.8) | 22 | 90 | 19 | 24 |
| 200,000 (5.6) | 21 | 111 | 22 | 24 |
| 400,000 (11) | 31 | 132 | 20 | 23 |
| 800,000 (22) | 22 | 154 | | |

The old design would have had about 230,000 files at the last row. The count of an archive is not constant, but logarithmic: ten more doublings make two years, and about 400 volumes.

With Pebble's default levels, every few flushes rewrote the whole database: 170 KB for each partial block after an hour, and rising. With a first level of 2 MiB and
16 flushes to a compaction it is 11 KB after 22 hours.

Real processes ran for only 12 minutes: three validators at 5,000 payments a second with 500,000 accounts, on a machine whose load average was about 50. A validator went from
14 files to 31 as its history grew to 790 MB, where the first gigabyte of each kind is in volumes of the least size. Its memory went from 177 to 198 MiB.
Another was ready again 1.7, 1.2 and 1.2 s after restarts at 1.5, 6.5 and 11.5 minutes. A later run of [two hours](growth-before-0.2.md#two-hours) at full load bore this out.

`TestRowsSurviveAPowerLossAtAnyStepOfAMove` cuts the power before every operation on a volume.
