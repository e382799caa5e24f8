# One damaged row made a subscription skip all the history after it

> Area: storage.

**Found by** an independent test of the mending of history: `operator/one-damaged-row-skips-all-later-payments`.

**How it showed.** A shop that caught up at an archive got a `reset` to the latest block, and heard of none of its payments, though the row was mended within seconds.

**Cause.** The feed took a row that could not be read for pruned history, and went on to the next span, of which there was none.

**Fix.** On a node that mends, the subscriber waits while that makes progress, for 60 blocks at a time. Otherwise the reset leads only to the end of the damaged block.

**Cost.** A subscriber can stand still for 30 s, and for as long as the chain is halted.

**Test.** `TestADamagedRowCostsASubscriberOneBlockAtMost` in `internal/state/replica`.
