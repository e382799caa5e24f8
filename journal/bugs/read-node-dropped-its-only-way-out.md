# A read node behind a link that had just filled dropped its only way out

> Area: load.

**Found by** an independent test of thin links: `load/thin-region-is-starved-by-its-wallets`.

**How it showed.** When a region's link shrank, its read node either kept up or stayed seconds behind for the whole squeeze. The wallets' proofs were blamed.

**Cause.** The read node asked a far neighbour for the stream while the sub-blocks still flooded the link. It dropped that neighbour after 310 ms without an answer, and had no other.
It dialled again 4.5 s later. By then the shops and wallets had left it, and their events and proofs took the link.

**Fix.** It waits for 2 s, as for a stream over a full link, unless another neighbour could give it more. [The entry on lag](../lag-holds-a-payment.md#a-thin-link) has the figures.

**Cost.** A far neighbour that never answers holds a node up for 2 s, if the node knows of no other.

**Test.** `TestANodeWaitsForTheAnswerOfItsOnlyWayOutOfTheRegion` in `internal/protocol/tree`.
