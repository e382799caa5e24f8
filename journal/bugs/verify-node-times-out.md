# `verify --node` timed out on a busy chain

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-node-times-out`.

**How it showed.** From a host with 16 cores, over 100 Mbit/s, a sound chain failed with `the node did not answer kestrel_block in time`.

**Cause.** It asked for one full block for each core at once, on one connection, and each call's time ran from when it was sent.

**Fix.** It asks for a block's headers first, and has at most 10,000 payments or one block on the way.

**Cost.** One more call for each block. A link that cannot carry a single block within the client's patience still fails.

**Test.** `TestNodesAreAskedForTheirOwnSubBlocksAndOneFullBlockAtATime` in `internal/node/verify`.
