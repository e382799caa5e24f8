# A source's batches of payments waited behind its batches of blocks

> Area: strangers.

**Found by** an independent test of the clients: `clients/block-batches-starve-payment-batches`.

**How it showed.** One address read blocks in batches on 32 connections. Its batches of two payments took 2 s, and 12 of 40 were refused for a rate that it was nowhere near.

**Cause.** A batch kept one of its source's few places while its calls waited for, and used, the places for reading blocks.

**Fix.** It gives up the first while it needs the second. A refusal for want of a place now says so.

**Cost.** More of a source's batches can be half answered at once. Their answers count against its budget for unread ones.

**Test.** `TestABatchThatWaitsForABlockHoldsUpNoOther` in internal/node/rpc.
