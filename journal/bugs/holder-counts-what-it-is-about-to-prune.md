# A validator counted as the holder of blocks that it was about to prune

> Area: storage.

**Found by** a rerun of `operator/overruling-act-skips-history-check`, which shows it by chance.

**How it showed.** The only validator that kept everything was removed just as the others pruned for the first time.

**Cause.** A validator reported all that it held, even beyond its retention. Pruning waits for a checkpoint, and a report counts for some seconds.

**Fix.** It reports as held only what lies within its retention.

**Cost.** None.

**Test.** `TestBlocksThatAreAboutToBePrunedDoNotCountAsHeld` in `internal/node/backfill`.
