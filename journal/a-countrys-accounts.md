# 300 million accounts

> Area: speed. At 300 million accounts, checkpoints are patches to shared extents, loading and replay use all cores, and a snapshot streams ahead.

## The problem

The aims were 300 million accounts at 100,000 payments a second in 20 GiB, a vote 15 s after a kill, and 3 minutes after a lost disk.
The [ledger itself](ledger-side-by-side.md) was quick enough. What surrounds it was not. These figures follow from the code, which was not run at this size:

- A checkpoint wrote every balance, 1.8 GB, and rested 2 ms after each of 18,311 sections. A restart had up to two minutes of payments to replay.
- Four goroutines filled the index, and each hashed every address.
- A snapshot came at one mebibyte in each round trip, which is ten minutes at 80 ms.
- The index's 1,024 shards fill equally fast, so all grew within about three minutes, each for some milliseconds under the ledger's lock.

[Growth](growth-runs.md) has the results.

## The roofline

| | limit | measured |
|---|---|---|
| memory for an account: address, balance, index, tree | 20 + 8 + 10 + 4 bytes | 43.6 |
| a snapshot of 7.8 GB, at the 128 MiB a second that a source allows | 58 s | 67 s, with writing it |
| loading, in processor time for an account: hashing 25 ns, new pages 30, reading 10, decoding and indexing 25 (estimates) | 90 ns | 133 |
| replaying, in serial time for a payment: moving its money 90 ns, remembering it 200 | 0.3 µs | 0.87 |
| bytes that change in 30 s: 3.3 million balances, and the replay memory | 65 MB | about 280 |

## Checkpoints

| design | written every 30 s | |
|---|---|---|
| all balances | 1.8 GB | More than twice the history. |
| a chain of differences | 80 MB, estimated | A piece would come from up to 32 files. Not built. |
| one difference from the last whole checkpoint | 300 MB, estimated | Every twelfth writes 1.8 GB in the way of the votes' syncs, and a kill then has the longest replay. Not built. |
| **extents that are renewed by turns, with a patch for each section** | 150 MB of extents, and a file of 121 to 129 MB | Built. |

Extents use the files that sealed records already share, so no checkpoint depends on another, and backups needed no change. A patch is made by comparing with the extent's file.
A bit for each account would have saved that reading, but a missed bit would spoil checkpoints silently, and comparing finds a damaged extent at the next checkpoint.

## Each change alone

`BenchmarkLaterAccounts`, once each, on seven to ten cores of a busy machine with AVX-512. Runs differ by a third.

| change | | before | after |
|---|---|---|---|
| any goroutine piles cells up in their shard, which is then ordered in the cache; addresses are not copied | opening 30 million | 1.9 to 2.3 s, [on another day and fewer cores](sections.md) | 0.45 s |
| a node that is behind merges whole layers on six goroutines | replaying 3 million payments among 100 million | 3.9 s | 2.6 s |
| it also keeps fewer layers unmerged | the same | 2.6 s | no gain that the noise lets show |
| varints are written without a branch for each byte | a balance, in a loop of its own | 14 to 17 ns | 11 ns |

A source now sends chunks ahead, within the window that already governs history, so a queue on the way halves it. The request's flag `Onward` allows that.
The previous release never sets it for a snapshot and ignores it there, so no message changed. With `--regions`, 17 million accounts came in 4.3 s.

Each shard has its own ladder of sizes, so at 12,000 openings a second one grows every 6 s. It is copied beside the readers. That costs 0.6 bytes an account.

## What went wrong

**The first run carried a tenth of its load, and a validator was killed for want of memory.** Neither cause was in the ledger.

- The collector was allowed six times as much garbage as it had to scan. But the runtime's figure includes the garbage since the last collection, so the allowance fed itself up to 200%.
  At 30 million accounts 1.3 GB became 3.6, and at 300 million a validator reached 29 GiB. It is now at most 1 GiB, and the peak was 14.8.
- The load looked at every waiting purchase every 25 ms, holding its shard's lock. Once a shop was late, it waited for those locks and fell further behind, until sends expired in the load.

**The second missed the restart:** 18.5 s, with 50 s of payments to replay. That led to the quicker merge, and to checkpoints that come sooner and rest less.

**So did the third:** 18.0 s, although it had only 26 s to replay. Both needed 14 s to open the folder, and 4 to catch up. So the guess that the replay was most of it was wrong,
and loading takes about 10 s there, on processors that the other nodes share. In the last 25 s before its wiped validator was current, 118,850 sends were also refused as `rate_limited`.

**Those refusals came from a wrong price.** A node charged a source 21 calls for a purchase that could not execute in its next block, taking it for one that is on the disk.
But a node that is over 50 s behind finds every new expiry too far off, and one that has loaded this snapshot is 75 s behind. So a third of the load exceeded the 500,000 calls a second, and was told to wait and not to go elsewhere.
Now only an expired purchase or a transfer costs that much.

**The fourth run passed,** with that change, on a quiet machine. No purchase was refused, and the check found no violation.
The killed validator was back after 12.3 s: 6.4 to load, 2.9 to replay, 0.7 for the first root and 2.3 to catch up. We had not changed any of that, so the host probably explains the gain, and the aim has little slack.
The wiped one took 89 s. 'Paid' had a p99 of 191 ms before the faults, and 227 to 234 whenever a validator was away, with or without a snapshot. Its wallets try it first.

Two tries to load faster failed. Each opened 150 million accounts on five cores, in turn with the code before.

| | before, s | after, s | |
|---|---|---|---|
| the heap is laid out on huge pages first | 5.7 / 5.7 / 5.5 | 9.4 / 7.9 / 9.3 | The kernel's time tripled. Probably the host takes free huge pages back from a virtual machine. |
| balances are decoded without a branch for each byte, and the index's trays are arrays | 6.3 / 6.4 / 6.3 | 6.0 / 6.4 / 6.5 | |

**Two tries at an hour were given up,** on seven cores of a machine whose load average was 90 to 110, with one validator, one read node and 9 million accounts. At 100,000 a second the load's shops fell behind
within a minute. At 50,000 they were three minutes behind after 16. Over those, the validator had 1,682 to 1,781 MiB and 55 to 66 files, and the read node rose from 1,376 to 1,506 MiB.
So a starved load still does not catch up: it looks at every overdue purchase as often as it can.

On a new virtual machine the first touch of a page took about 20 µs, and the first run needed 235 s to start. Later runs touched all memory beforehand, and needed 100 s.

## What is left

- A read node hashes every account for a checkpoint, and so takes one only every five minutes. One every two would cost it about 1 µs a payment, of 3.3.
- A quarter to a half of loading is in the kernel, mostly for page faults.
- After a reboot, 7.8 GB must come from the disk and not from its cache.
- The checker keeps about 100 bytes for each payment, and needed 53 GiB for 300 million accounts and 19 million payments. It cannot judge [an hour](an-hour.md) at 100,000 a second.
