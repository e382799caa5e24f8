# Merging beside execution

> Area: speed. A layer hides what its merge overwrites, so executions read on without a lock.

**Problem.** Merging a final block and hashing it took turns with execution under one lock, and on a read node on one goroutine. That was cheap while a node executed only at the beat.
Since it [executes ahead](executing-ahead.md), execution holds the lock for much of each beat, and the chores got one step between two of its steps.
In the [paced replay](paced-replay.md) of the retail mix the state root then came late, and a third of the loop's processor time went to finishing it. On hosts, a read node that lost 46% of its time fell 2.5 s behind while it was 21% busy.

The replay had hidden part of this. It ran for 8 s, and payments live for 10, so no second was ever closed or indexed. It also showed growing buckets as two thirds of a merge, which they are only until the first are forgotten.

## Options

| | |
|---|---|
| Prepare outside the lock, and write under it | Not built. A block still needs hundreds of turns, and each waits for a step of execution. |
| A lock for each shard | Not built. A retail payment has about five look-ups, and each would write to a shared cache line. |
| **Readers take no lock** | A layer already hides all that its merge overwrites. What is left is the hash tables' cells, which became atomic, and memory that moves. |

The balances (in four shares), the replay memory, the records and the marks are merged side by side, and the next layer's records are sorted meanwhile.
The records themselves stay on one core, since their order in the log is the protocol's. The replay memory was not sharded either: it takes about half of the balances' time.
Hashing no longer waits for an execution, and a read node's chores have their own goroutine.

Four things needed more than an atomic cell:

- Removing a key moves later cells back, past a search that is under way. Each shard counts its removals, and a search that finds nothing tries again if the count has moved.
- A compacted segment's handle, and a forgotten bucket's memory, are used again only after the lock has been held once.
- A bucket's list and table must move together. An old list beside a table that still grows would be asked for places beyond its end.
- **The first version was wrong.** A look-up that had taken its view just before a block became final still read the old base, which no layer hides. Merge now passes through the lock before its first write.
  The new property tests executed only on the newest layers, and missed it. An older test of the replica found it, under the race detector.

Seven planted faults each fail a test: no count of removals, a handle that is used again at once, a bucket that is not shown again, flags that are allocated beside readers, an unchecked guess, and no lock for the sweep or for an image.

## What it gains

    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.rate 600000 -replay.reserve 16000
    go test ./internal/lab/load -run '^$' -bench Replay -benchtime 1x -replay.reader -replay.rate 200000 -replay.reserve 10000 -replay.retail

Each had 16 cores of an EPYC without AVX-512, both at once, and the two builds ran in turn. The first is 96985468. The second is 685eb9e1, which also has the next section's changes, and saves a checkpoint that the first does not.

| ms from the beat | 600,000 plain, before | after | 200,000 retail, before | after |
|---|---|---|---|---|
| signed, p99 | 37 / 64 / 43 | 3.8 / 5.3 / 3.7 | 531 / 105 / 69 | 34 / 12 / 13 |
| at the read node, median | 8.9 / 9.2 / 8.4 | 8.3 / 8.0 / 7.5 | 25 / 21 / 17 | 13 / 12 / 11 |
| at the read node, p99 | 51 / 70 / 50 | **10 / 12 / 10** | 570 / 109 / 77 | **68 / 33 / 24** |
| µs a payment, both nodes | 17.8 / 18.4 / 17.6 | 17.9 / 17.8 / 17.4 | 31.6 / 30.4 / 28.7 | 30.5 / 29.4 / 28.5 |

So neither the checkpoint, the collector, the tries for absence nor the slices stall the beat at 600,000. The first retail run of each build came straight after its recording.
On six cores that others had overloaded, one run of the merge alone fell behind where the old build had not. The load average had risen from 38 to 181 between them, so that pair says nothing.

**On real processes no gain is shown.** The aim is a p99 at 150,000 that is at most 40 ms above that at 10,000:

    kestrel bench --validators 3 --readers 1 --accounts 1000000 --mix retail --busy-shop 0.3 --rate 150000 --duration 14s

| build | p99 at 10,000 | at 150,000 | seconds that the 32 processors waited for their host |
|---|---|---|---|
| 96985468 | 127 / 128 / 126 | 646 / no report / 201 | 63 / 271 / 4 |
| 2f23812a, which has many other changes too | 135 / 136 / 130 | no report / no report / 230 | 362 / 256 / 39 |

So the one whole run missed it, with 100. The three without a report ran out of time or ended with an error that was not kept. It needs a quiet machine, and so does the pace of `verify`.

## Smaller changes

| change | gain by itself |
|---|---|
| A trial guesses that its request is neither paid, cancelled nor fenced, and a run's guesses are checked together | About 8% of executing retail, which is 0.3 µs. That is from two pairs on one busy core, each scaled by its time for the state root. |
| Fetching a payment's key, hold and standing early (4b0ccf90, removed by ab2d4e5a) | None. Most of those lie in the layers, and only the base was fetched. |
| Three passes over the processors for a step of executing ahead, and not five. A read node that is behind skips runs that a later message repeats | Not timed alone. It is meant for shared hosts, where each pass waits for a processor that may have been stopped. |
| A restart merges one block and reads the next while a third executes | 263,000 and 243,000 retail payments a second became 300,000 and 276,000, on six busy cores. |
| `verify` settles a block while the next executes | 7.2 and 7.6 s became 7.1 and 6.6 for a million retail payments, on the same cores. |

## Recovery and memory

`-replay.recovery` ran once in the runs above, before the last two changes. A restart includes loading its checkpoint, and catching up takes receipts and computes every root. Neither has a network.

| payments a second | chain | restart | catching up |
|---|---|---|---|
| plain | 600,000 | 1,420,000 | 2,300,000 |
| retail | 200,000 | 383,000 | 593,000 |

Both gain on the chain. But a restart has up to 35 s to replay, which at that retail rate takes 18 s, and 9 more to catch up.

With `-replay.idle 297000000 -replay.rate 400000 -replay.reserve 6400`, 300 million accounts took at most **16.2 GiB**, apart from the recording. That includes writing the first checkpoint, and leaves out sockets and pools.
The payments used only 3 million of the accounts. That run, on six busy cores, had a p99 of 506 ms from the beat until signed, which was not traced.
