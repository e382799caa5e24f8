# A start that replays one second

> Area: speed. A node saves what each block has changed in its ledger, and a start lays that over the checkpoint. The slowest start at 100,000 a second fell from 11 s to under 1.5.

## The problem

A checkpoint came every 60 blocks, and a start executed all that followed. The checkpoints are staggered, so after a power cut some validator always had half a minute to replay.
On 60 shared hosts the last validators needed 12 s. With 3 million accounts and 100,000 retail payments a second, opening a folder just before its next checkpoint took 11.4 s on four cores. Nine tenths of it were the replay, at nearly 9 µs of processor time a payment.

**The first guess was that a checkpoint is small,** so that more of them would do: 20 MB of balances, and 39 MB of unexpired purchases. It is 229 MB. The rest is records, in 335 segments.

## The options

`BenchmarkRestartingOnRetailHistory`, with 58 s of that history on four cores of a busy machine, once each. The history has one checkpoint, and increments only after it, so the costs of those rows are its figures doubled.

| | written, bytes a payment | saving, µs a payment | opening, s | its processor time, s |
|---|---|---|---|---|
| a checkpoint every 30 s | 76 | 0.29 | 8.6 | 28.9 |
| one every 3 s | 250 | 1.16 | 1.5 | 4.8 |
| **every 30 s, and an increment for each block** | 216 | 0.32, and 0.18 to gather it | 1.1 | 3.5 |

- **Frequent checkpoints** look nearly as good there, because the benchmark saves at once. A real node rests at least 2 ms after each of 500 pieces, and waits for the root's certificate, so it would replay up to about 5 s.
  Their cost also grows with the accounts: at 100 million one takes 3.7 s.
- **A log of each block's layers,** which a start merges without executing, was not built. Merging was 1.5 µs of the 9, and its records take one core for 0.7 µs. So half a minute would still take over 2 s on sound cores.
- **Increments** save the result of the merge instead. Buckets and segments only grow, so a block's change is their new bytes, some bits, and the rows that it wrote.
  A start reads only the bytes that are still in the ledger, so it costs about what loading one checkpoint does, however many increments there are.

Each increment carries the head of a snapshot. The start hashes every piece that it has put together, and compares the root with the certified one. So no damage, and no mistake in noting what changed, can give a wrong ledger: the start falls back on the checkpoint, and warns.
That is also why the folder's format is unchanged. An older build never looks at them.

## Each change alone

**Increments.** Alternating runs on a quiet 32-core machine, with and without them. Three validators with eight cores each carried 100,000 retail payments a second among 3 million accounts for 30 s. All were killed, and started again with half of each thread's time stolen.

| | without | with |
|---|---|---|
| the slowest start, s | 11.3 / 11.9 / 9.6 | **1.1 / 1.5 / 1.4** |
| while running: a validator's µs a payment | 38.0 / 38.3 / void | 38.8 / void / 37.0 |
| its bytes written a payment | 412 / 424 / void | 574 / void / 586 |
| the p99 of 'paid', ms | 421 / 136 / void | 139 / void / 135 |
| at 25,000 a second, two of three on four cores that lose 40%: the later one has loaded, s | 4.7 / 5.2 / 7.8 | 1.1 / 1.0 / 0.9 |
| three more blocks are final, s | 5.7 / 6.2 / 8.6 | **2.5 / 2.4 / 2.7** |

In one run of each its host took processor time from it after all, and the load itself ran 2 and 10 s late. In the run with 421 ms it was 0.3 s late. So the runs show no cost in time, but could hide one of a few percent.

**Read nodes** had none at first, because the head listed each piece's digest, and a read node hashes only on demand. We took their starts for less urgent, and were wrong.
After a power cut on 71 hosts, half of the validators answered in 0.6 s and the last in 2.2, but read nodes took 3 to 10 s, and shops waited for them.
So the digests are now left for the start to compute, which it did anyway. In the benchmark above, once each, a read node opens in 1.3 s instead of 7.8.
Increments cost it 0.3 µs and 140 bytes a payment by the profile, beside its loop.

**At 100 million accounts** (`BenchmarkLaterAccounts`, plain payments, four cores, once each), opening after 30 s took 10.4 s without increments, and 4.7 with them. That is what the checkpoint alone takes.
They added 55 bytes a payment to the 52 of the history, and no processor time that the noise lets show: 25.0 s against 22.9.

**Less on one core.** Three walks over all records followed the loading, the genesis was checked and then hashed, and hundreds of segments were synced in turn.
All three now use several cores. From the program's start to the open replica, in turn on four cores: 1.49 / 1.43 / 1.35 / 1.33 s before, and 1.11 / 1.25 / 1.13 / 1.23 after.
Finding the records' lengths without decoding them was part of that change, and saved no processor time that could be seen.

**The reserve of memory is filled after the loading.** Beside it, the kernel's time for a start rose from under 1 s to 6.
With 3,200 MiB on four cores, a start took 2.8 / 3.1 / 3.1 s before, and 1.2 / 1.4 / 6.0 after. The last waited 4.2 s for a disk that others were using, before the syncs were made side by side.

## What failed

After a crash of all, a bare majority waits for two timeouts before it elects, although each knows that a majority is fenced out of those rounds.
Leaving them at once cut the time from the fence to the first vote from 0.33 s to 0.07, in one run each. But that also changes every first start in the simulator, where seed 20 of `thin-busy` then missed its bound on refusals.
It is in the history as "election: open the next round at once", and the next commit takes it out.

A start from an increment also knew the homes for only a second back, which [left sliced nodes with a gap](bugs/increments-forgot-the-homes.md).

## What stands in the way

| a start at 100,000 a second, on four sound cores | s | the limit |
|---|---|---|
| the genesis | 0.12 | 0.07, to hash 84 MB on one core |
| the store | 0.04 | |
| loading, and replaying a block | 1.0 | 0.2, to hash the ledger on four |

- The loading's profile is flat. Hashing is a fifth of it, and reading, copying and clearing memory nearly another.
- **The aim of 2 s after a crash of all is missed by half a second.** The validators have loaded after 1.0 s, and vote 0.5 s later. The measure then waits for three blocks, which takes another second at the chain's pace.
- A node writes up to 160 bytes more for each payment, or 16 MB a second at 100,000. It keeps up to half a minute of that.
- **A node that is catching up puts increments off** while blocks wait to be merged, since gathering one takes the merge's goroutine 0.2 µs a payment. Only its checkpoints then bound a replay.
- **On hosts the validators were ready 2 s after they answered.** They waited 0.8 s because a chain may not resume before every old verdict is due (`verdictsDue`), and 0.9 s for five rounds of election. Their fences differed, and the first takeover failed.
- There are none before a folder's first checkpoint.
- No start here read from a cold disk, which must deliver about 400 MB.
