# Giving up a copy of history

> Area: state. An archive reads a range before it vouches for it, and a node with a bad sector starts afresh only if others have its data.

Three decisions give up a copy on another node's word: pruning, removing a validator, and setting a folder aside. We found the first too trusting, and the last never taken for a bad sector.

## Pruning: read first, then vouch

An archive vouched for everything once a scrub had ended. A scrub takes 17 hours or more for each terabyte, and may be served from the kernel's cache.
In a test we damaged an archive's signed payments after its scrub, and the validator deleted the only sound copy. Damaged headers were noticed, since the answer reads some.

| option | verdict |
|---|---|
| A new scrub before each step of pruning | Hours for each step of 30 s. |
| Refuse `retain` without two archives | Stops working set-ups at their upgrade, and both archives' word is as old. Not built. |
| The validator names the range that it is about to prune | The cleanest, but a new message, which archives of the previous release reject. |
| **The archive answers for at most 1,024 partial blocks, which it has read within three minutes** | Chosen. The messages stay, and all validators share one reading. |

For a value of 400 KiB, which is a partial block at 25,000 payments a second, `BenchmarkReread` gave 0.25 ms from the cache and 1.4 ms from the disk (one run, on a busy machine).
That is about 1.4% of the time at ten partial blocks a second. The process's own count of blocks read was 0 KiB and 400 KiB, so `FADV_DONTNEED` does reach the disk.
The range is widened to 2 MiB, since Linux keeps a large folio that is only partly covered. Pointers and the newest rows, which are in Pebble, and the drive's own cache are not bypassed.

Short answers had two consequences. A backlog would shrink by only 200 blocks at each step, so a validator asks on, up to 32 times, while it is overdue.
And an answer's one hash covers only the blocks that it vouches for, while `retain-bodies` prunes far ahead of those. That takes a second question.
A validator of the previous release does not ask it, and so keeps its signed payments until it is upgraded.

The round of reading that precedes a removal also goes past the cache. Ordinary rounds do not, since they would keep evicting what a validator serves.

## A bad sector: ask who needs the data

[An earlier attempt](bugs/known-bad-sector-in-a-table.md) tried to tell a lasting error from a passing one, and failed: a passing error on most validators then halted the chain.
The better question is whether a mistake would cost anything. After three stops for one file, a node sets its folder aside only if it is spare:

| node | the chain runs without it | its history is elsewhere |
|---|---|---|
| validator | a majority lock new blocks within 5 s, as their greetings in calls show | when it last ran, every majority of the others had one that held and retained as much |
| archive | a seed's final block rises | that seed holds and retains everything |
| read node | the same | not needed |

A validator that cannot open its folder has no links, and so no reports of holdings. Hence the file `copied`, which it keeps up to date while it runs. The holders may have lost their disks since; the folder is only moved, so it is still there.
We also weighed starting empty and moving the folder back if rejoining fails. That would turn a disk that can prove itself current into one that cannot, just when the chain needs it.

An error that passes after exactly three stops costs a needless catch-up. A node that is needed spends 5 s asking at each later failure.

## Splits

[One seed could take every split](bugs/one-seed-takes-every-split.md) over five starts. The count is now a row. We had thought that this needs a new format, but older builds read that table by row number, and never see it.
