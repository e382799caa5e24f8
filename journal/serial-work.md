# Taking the serial work off a payment's path

> Area: speed. Sub-blocks are prepared as they arrive, roots and merges run beside the loop, and read nodes relay before they execute.

A payment waits while its partial block is executed by the proposer, then by a follower, then by each read node on the way down the tree.
Each did that on one goroutine, and passed nothing on until it had finished. [At 100,000 a second](past-100000.md) those times were most of the wait.

## What the profile showed

Seven validators and three read nodes carried 25,000 payments a second among 3 million accounts, on a 32-core AMD EPYC that others were using too.
The figures are from one processor profile of each version, over all seven validators, in microseconds for each payment.

| a validator | b5a8980 | afterwards |
|---|---|---|
| all of the loop that votes | 6.7 | 2.7 |
| of that, state roots and merges | 3.1 | none |
| of that, building a partial block | 1.8 | 1.0 |
| all of the process | 34.0 | 33.5 |

So the work was moved, and hardly reduced. Signatures were 16 of the 34, and were not on the loop.

A payment's two accounts were searched for three times: to execute it, to write it to the disk, and to send it to a read node. Each search misses the caches.
A read node was even told the accounts' numbers by the frame, turned them into addresses, and searched for those twice.

| a read node, in `BenchmarkFollow`, ns | b5a8980 | afterwards |
|---|---|---|
| decoding, and checking the receipts root | 799 | 641 |
| executing | 744 | 285 |
| writing | 241 | 38 |
| until its followers are sent the partial block | 1,784 | 641 |

## What changed

**Sub-blocks are prepared as they arrive.** An account in the ledger's base keeps its number for ever, so it can be found early and on any goroutine. One that is not
there yet is searched for again at its turn. The receipt's leaf is hashed early too, on the guess that the payment will be paid; about one in twenty is hashed again.

**Most look-ups skip the layers.** A balance was sought in the map of every partial block above the base, and nearly always missed. Each layer now has a bitmap
of a few kilobytes that answers most of those.

**Chores run beside the loop.** The replica may have no goroutines, or the simulator could not run it. So its `Writer` hands out a `Chore`, the driver runs that
where it likes, and the `Writer` takes in the result. Only one is under way at a time, so chores need no locks among themselves. Hashing only reads what execution reads.
Merging writes it, and so takes one partial block at a step, under a lock that execution also takes.

We considered moving the whole merge, with its rows of the history index. But those go in the same batch as the loop's other writes, and cost little. So the ledger's
`Finalize` became `Merge`, which is the chore, and `Forget`, which the loop calls. Transfers used to leave the ledger as they were merged. They now wait in it until `Forget`,
because a reader must find each in the ledger or in the index.

A follower that lacked a state root used to compute all of it at once, and was silent meanwhile. It now parks the append, and the chore stops resting between its steps.

**A read node relays before it executes.** The trap is blame. A follower drops a neighbour that sends it anything false, so one proposer's false outcome would have
made every read node drop its honest upstream. We weighed a second kind of message, for 'not executed yet', but a liar would simply use that kind. So a false outcome under a true signature is
now nobody's lie but the proposer's. Everything else is still checked before the partial block is passed on, and only one child of each head goes early.

## What is left

- Execution itself is still on the loop, at about 1 µs a payment with its receipts tree. A validator sends no statuses meanwhile. [Previews](previews.md) have since let the validators execute side by side.
- Decoding is now most of a read node's time, and nearly all of it is three hashes for each payment. It could be spread over cores.
- A read node does its own chores between messages, on the goroutine that executes. It has no root to compute, and its steps are now one partial block long.
