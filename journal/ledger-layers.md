# Undo by layers, and a ledger that lags behind finality

> Area: state. Undo is dropping a layer, and heavy work lags behind finality.

The ledger has to undo provisional partial blocks, answer balances at three levels to many readers,
and produce a root for each block, all without holding up the loop that votes.

An undo log would make the newest state cheap and every older one dear, and readers would have to
wait while a partial block executes. So the final state lives in dense arrays, and each later partial
block is an immutable layer on top. Undo drops a pointer. Execution takes no lock. The price is that
a look-up walks the layers, five to ten of them. The undo log was not built, so it has no figure here.

The root was the harder part. For 12,500 payments it takes about 40 ms, so it has to go in small steps,
and the next block can become final meanwhile. Copying 24 MB of balances for each block would cost
more than the payments. Instead a final block simply stays a stack of layers until everything that
needs the block before it is done: the root, the proofs, the checkpoint. If the driver is never idle,
`Lock` does the work itself once more than three blocks wait.

`BenchmarkFollow` replays 1.75 million payments between evenly drawn accounts out of 3 million, 2,500 to a
partial block, on Pebble, with two checkpoints. One run, on two threads of a busy 32-core machine:

| ns for each payment | roots only when needed | a root for each block |
|---|---|---|
| decode, with ids and the receipts root | 798 | 802 |
| execute | 1,307 | 1,365 |
| encode and put; commit | 401; 71 | 396; 75 |
| deferred work | 501 | 3,832 |
| all CPU, with the collector and Pebble | 3,381 | 6,723 |

Roots double the cost, which is why read nodes skip them until a proof or a checkpoint asks. At 25,000
payments a second the first column is 0.085 of a core. The longest single call on the writer was 6.8 ms.
A step of deferred work was meant to take 1 ms; its p99 is 2 to 3 ms. Merging a block is one step, not several.

The replay memory is a list for each expiry second with a small hash table beside it, not a map.
A list that only grows can be hashed as it grows and shared with a checkpoint without a copy, and the
order of execution is already the same on every node, so nothing is ever sorted.
