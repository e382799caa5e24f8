# Taking partial blocks from receipts

> Area: speed. Every rule is still checked, but a sale follows its outline, and a merge waits for execution only twice a block.

## The problem

A validator that catches up, a read node and a restart all take partial blocks from their receipts. On retail traffic that was hardly quicker than the chain itself,
so a node on a host that loses half of its time stayed behind. The benchmarks had hidden it, since a plain payment costs a third as much.

    go test ./internal/lab/load -run '^$' -bench TakingRetailHistory/validator -benchtime 3x

This takes 70,000 retail payments a second among a million accounts, on Pebble, and compares the state root at the end.

## Why nothing is taken on trust

The first idea was to apply certified outcomes without the rules, and let the state root check the result. I did not build it.

- The [threat model](../docs/threat-model.md) says that even a lying majority cannot make an honest node execute a purchase twice, or create money. That majority also signs the root, so the root checks nothing there.
- A receipt does not say what a hold, a capture, a refund or a key's budget writes. Those must execute anyway, and are now the larger part.
- A node that catches up already computes no root that a later header has signed. There was none to save.

Skipping only the check of the slices would save about 6%. A node that caught up would then accept a header that stops the others, so that stays too. **These changes give up nothing against liars.**

## What changed

- **A merge takes the lock twice a block,** where it took it two or three times a layer. Each hold waits for an execution to end. So beside a node that never pauses, the merge fell behind, and the loop did it.
  The layers now stay until all are written, and the marks of standings are set with atomic stores.
- **A sale takes a shortcut.** Four payments in five only move money, and perhaps record a request. Their [outlines](../chain/outline.go) are drawn side by side, with the requests hashed sixteen at a time, and nothing is staged.
  A flag, a fence, a reserve or a record in the way sends the payment the long way. The use of an added key is tried apart, so a key that pays twice in a partial block repeats only that.
  Before, 12% of the payments executed a second time on the one processor that moves the money. By their kinds, about 2.5% are left.
- **Kinds name the records that they will read,** and those are fetched for a run at a time. A request's record is known to be new, and is merged without a search. A layer's records are sorted by radix.
- **Runs have 128 payments,** not 512, since nothing executes until the first is ready. The slices are found beside the execution.
- **Stored receipts are read once.** A postponed frame was read and hashed twice, and `Adopt` encoded again what had just come.

## The result

Three alternating runs on a quiet 32-core machine, of e2c69567 and 138bbbcd. Each catches up on eight cores. Steal stops each thread for 55% of its time, 8 ms at once.

| | before | after | aim |
|---|---|---|---|
| the benchmark, thousands a second | 484, 493, 537 | 990, 985, 1,008 | |
| its µs of processors a payment | 7.7, 7.5, 7.0 | 5.7, 5.7, 5.5 | |
| a validator's process catches up | 442, 459, 504 | **722, 717, 806** | 1,000 |
| the same with steal | 132, 136, 158 | **233, 242, 266** | 350 |
| a read node's µs a payment, at 50,000 a second | 10.0, 9.8, 9.3 | **8.3, 7.9, 7.9** | 6 |
| a live validator's | 42.9, 43.1, 40.5 | 40.9, 39.0, 38.7 | |
| the p99 of 'paid' in that run, in ms | 180, 179, 174 | 172, 172, 173 | |

The last three rows are from `kestrel bench --validators 3 --readers 4 --regions --accounts 3000000 --mix retail --rate 50000 --bursts 2500/1s --duration 12s --seed 1`, on sixteen cores. **All three aims are missed.**

## Each change alone

The benchmark with 12 s of history, in thousands a second, on the same machine. Each row differs from the first in one thing.

| | sound cores | µs a payment | with steal |
|---|---|---|---|
| f201e81c | 1,073, 1,020, 1,061 | 5.2, 5.4, 5.3 | 309, 306, 325 |
| without shortcuts | 856, 796, 881 | 6.1, 6.3, 5.9 | 282, 270, 259 |
| the slices after the execution | 989, 885, 952 | 5.4, 5.7, 5.3 | 304, 285, 269 |
| runs of 512 | 1,001, 925, 1,005 | 5.1, 5.3, 5.1 | 335, 300, 317 |
| runs of 64 | 1,148, 1,081, 1,114 | 5.2, 5.3, 5.3 | 337, 293, 298 |
| new records are searched for too | 1,024, 991, 1,051 | 5.3, 5.5, 5.3 | 311, 313, 291 |
| no records fetched early | 1,040, 1,050, 1,051 | 5.3, 5.4, 5.4 | 309, 306, 315 |
| two final blocks may wait for their merge | 1,055, 1,056, 1,035 | 5.4, 5.4, 5.5 | 321, 309, 314 |

The last three are within the noise here, where the ledger nearly fits in the caches. I had expected 7% from fetching early, by a profile on a busy machine with smaller ones.
Runs of 64 gain 6%, but would wake other processors for 200 payments. They were not tried on a read node, and are not in.

Here each row adds to the one above, with 10 s of history.

| | sound cores | µs a payment | with steal |
|---|---|---|---|
| e2c69567 | 575, 600, 544 | 6.8, 6.5, 7.0 | 211, 181, 196 |
| the merge's locks (da9998c2) | 727, 697, 777 | 6.3, 6.6, 6.4 | 245, 208, 219 |
| shortcuts, early fetching, short runs and the sort (fcf48827) | 921, 949, 865 | 5.5, 5.5, 5.9 | 263, 235, 257 |
| one reading, and the slices beside the execution (88f36dac) | 1,067, 1,105, 1,040 | 5.5, 5.2, 5.4 | 287, 275, 314 |
| fewer copies, fewer jobs in a merge, and lists read before they are written (138bbbcd) | 1,022, 960, 1,026 | 5.3, 5.6, 5.4 | 310, 306, 283 |
| a new bucket is sized like the one before (f201e81c) | 1,077, 1,016, 1,104 | 5.2, 5.4, 5.1 | 302, 302, 320 |
| overdue runs are previewed again, and the caller executes (05ae4ebf) | 1,110, 1,079, 1,080 | 5.4, 5.4, 5.4 | 321, 317, 338 |
| whoever completes the next run executes it (82b8b508) | 1,017, 1,057, 1,030 | 5.5, 5.2, 5.4 | 324, 317, 345 |

The fifth row was meant for read nodes. Here it gained nothing, and on sound cores all three runs are about 6% slower. That row also takes in other work on the chain, and I did not trace it.
I had expected the last to gain half again under steal. It gained nothing, and 50ce6c04 removes it. The sort was not timed alone: in profiles it fell from 260 ns a payment to 60.

## Where the time goes

In ns a payment, from one profile each on eight cores of a busy machine. Such profiles differ by a tenth or more.

| | before | after | limit, estimated |
|---|---|---|---|
| reading, ids and the receipts' root | 1,220 | 1,090 | 550: seven blocks of SHA-256, and two misses |
| previews: terms, repeats and funds | 840 | 590 | 250 |
| trials and shortcuts | 3,900 | 2,400 | 800: two blocks, and four misses |
| **moving the money, in order** | 1,530 | 810 | 250 |
| merging and closing | 1,650 | 1,130 | 450 |
| slices | 500 | 440 | 150 |
| all | 10,200 | 6,700 | 2,500 |

No function has over 6% any more. On idle cores the loop takes 930 ns a payment: 620 move the money, 110 wait for runs, 100 for the merge, and 60 begin and close the layer.

## What stands in the way

- **On sound cores, the money in order.** Its 620 ns cap the rate at 1.6 million. A real process also faults its heap in, saves a checkpoint, indexes requests and fetches sub-blocks, and so gets three quarters of the benchmark's rate.
- **With steal, waiting for runs.** Before overdue runs were previewed again, which gained only 6%, that was 1,500 to 1,700 of the loop's 3,000 to 3,500 ns, while under two of the 3.6 cores that were left did any work.
  I guess that helpers come late, because Go wakes its threads one after another, and each may be stopped. Keeping all awake with loops that yield gave a third of the rate, on an overloaded machine, so the guess is untested.
- **On a read node, all the rest.** On hosts at 100,000 a second, executing took 3.6 of 9.3 µs. Merging took 1.1, decoding 0.8, the shops' streams and answers 0.8, the scheduler 0.6, roots 0.5, links 0.4 and the disk 0.4.
  Getting to 6 µs would take a third off each.
