# Making a fork impossible to hide

> Area: consensus. Every header commits to all its ancestors, so that no snapshot can hide a fork; a node that finds one halts.

**The problem.** An independent review forked a chain and healed the partition. The losing validators were far behind, so they loaded
the winners' snapshot, which was checked only for being certified and later than their own chain. They then called themselves current,
still answered `final` for a purchase whose money was gone, and logged nothing. Tests written before the fix showed the same three ways:
a validator jumped, a read node jumped, and backfill joined two branches into one history. With a short lead nobody jumped, but the
larger side carried on as current and never learned of the fork.

A node therefore needs a short proof that a snapshot descends from its own chain, from a peer that may have pruned the blocks in between or never had them.

## Where the commitment goes

Only the last option was built. The sizes are computed, at 172,800 blocks and 864,000 partial blocks a day.

| option | cost | why not |
|---|---|---|
| Send the headers in between | 213 MB for each day of absence, and every node keeps them | Too large for weeks. |
| A Merkle mountain range of block hashes under the state root | 5.5 MB a day | A state root is signed a block late, and read nodes compute roots only on demand, so they could rarely prove their own side. It also covers only final blocks: two sides that differ in a locked partial block would look alike. |
| The same tree over partial blocks, with its root in every header | 28 MB a day, and 32 bytes a header | Chosen. |

With the root in the header, any node's latest lock and certificate prove its whole past, and a conflict is always "two hashes at one seq".
The price is five times the storage, so nodes that prune keep the hashes for a limited time: 90 days on a validator, and 7 on a read node.
The tree has the shape of the protocol's other Merkle trees, so clients need no new algorithm. That is why we did not use `golang.org/x/mod/sumdb/tlog`,
whose hashing differs, though the idea of storing the tree in tiles comes from such transparency logs. A proof across three weeks has 844 bytes,
and takes 0.18 ms to make from tiles in memory (`BenchmarkProve`).

## Who can serve the proof

The hashes cannot be thinned out: a peer may have stopped at any seq, and its path starts with its neighbours. So a node that starts from a snapshot
has to get them from somewhere. In the snapshot, 90 days would be 2.5 GB in front of every recovery. Instead a validator fetches them afterwards,
the newest first. That runs in the consensus core and not with the backfill of blocks, because the backfill waits for a running chain, and the chain may be waiting
for the very peer that needs the proof. Thousands of read nodes should not each download gigabytes, so a read node passes the question up the tree.

## Noticing

Checking the certificates that happen to arrive is not enough. Two sides that are level ask each other for nothing, and the side that is ahead never asks. So nodes
announce their latest lock, in 42 bytes without a signature, and proofs travel only when a hash differs. Both sides halt. Letting the larger side carry on
would have it build on a chain that the operators may yet abandon.

## What the first plan missed

The first plan for recovery was to empty the losing nodes and nothing else. That cannot work. The winners have halted too, and the evidence stays valid for ever, so anyone
could halt the repaired network by sending it again. Naming the losing hash would not do either, since the losing side's certificates give new evidence at each of its seqs.
Hence the setting `forks-settled-through`, a seq beyond both sides. It is a stopgap: it needs every operator to edit a file, and it is blind to a second fork until that has passed the seq.

The new messages changed the simulator's random draws, and one seed in 6,000 then halted for good, on an older defect. A validator refused any snapshot that was not beyond its
head, so that it would not drop entries that it had voted for. If its peers had pruned the history below that snapshot, and the chain needed its vote, no newer snapshot ever came.
It now asks for the history after a snapshot that it already holds in its tail, and loads one that overrules its tail.

Clients do not yet act on evidence. A halted node refuses them, and a side that never meets the other cannot know.
