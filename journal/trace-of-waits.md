# The trace of waits

> Area: testing. Where payments wait, from notes about sub-blocks and partial blocks alone.

**Problem.** A p99 of 11 s on 60 hosts could not be explained afterwards. The only way to see where payments waited was a temporary patch, which logged one payment in 256 as text,
from inside the pure packages, and took read node *i* to follow validator *i*.

**Options.**

| | cost to a node | why not |
|---|---|---|
| Histograms of each step in the metrics | small | The slowest 1% of each step are not the slowest 1% of payments, and the steps do not add up. |
| Sample payments in the nodes, as the patch did | a look at every payment of every sub-block, some of it on the loop | It needs a clock in the pure packages, and one sampling rate for all. |
| **Note only sub-blocks and partial blocks** | 26 bytes for each | chosen |

An acceptance names its sub-block, and a receipt its partial block. So the load alone chooses the sample, and a node's work does not grow with the payments in a sub-block.
The drivers make the notes, and the protocol's packages are untouched. The price is that two pairs of steps stay joined: a cut with its way to the proposer, and a follower's wait for an append with its wait for sub-blocks.
A turn of the loop also counts whole, with whatever else it handled.

**Cost.** One note took 0.25 µs on a crowded machine (`BenchmarkNote`). A validator makes one for each sub-block of another lane, and two for each partial block. With 2,000 sub-blocks a second, that is about 0.05% of one core.
