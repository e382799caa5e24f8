# A disk that had been found old still counted as its own proven witness

> Area: finality.

**Found by** seed 10185 of the simulator's `storm-moves`. `epochs/distrusted-disk-is-its-own-witness` shows the false fence on real processes, by chance: in 2 of 6 runs with slow syncs. None of those lost a payment.

**How it showed.** A validator moved to another host and back, and a peer told it that its disk was old. It found a fence all the same, with one witness too few, and then took part in a round in which the other host had spoken.

**Cause.** What a validator says of itself, to its peers and as its own witness, came from the state that it had synced. On a slow disk that still said "proven".

**Fix.** Trust is gained only once that is synced, but lost at once.

**Cost.** None.

**Test.** `TestADiskStopsCountingAsProvenBeforeThatIsSynced` in `internal/protocol/election`.
