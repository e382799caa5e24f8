# A hung store held up recent history

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** Beside one reader of old history, others waited up to 19 s for recent blocks.

**Cause.** Each read waited ten seconds for the bucket, while it held a place that all clients share.

**Fix.** A running node's reads wait for the first two seconds of a fetch, not at all while another is late, and for 0.2 s after one has failed. The fetch goes on, so that asking again succeeds. Saves and `verify` wait as before.

**Cost.** With a store that takes over two seconds, look-ups first get `overloaded`. One that is just quicker still slows other clients.

**Test.** `TestReadersWaitOnlyBrieflyForAHungBucket` in `internal/state/store`.
