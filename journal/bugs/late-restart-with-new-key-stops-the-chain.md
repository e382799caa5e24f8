# A late restart that gave its holder a new key stopped the healthy majority

> Area: finality.

**Found by** an independent test of restarts, with `epochs/late-restart-with-new-key-stops-the-chain`.

**How it showed.** The majority had gone on without a restart. Its holder returned, and called them with the key that the restart gave it. They stopped as abandoned, the holder then refused to begin, and nobody ran.

**Cause.** A stranger was not told that the chain had gone on, but its proofs were taken.

**Fix.** A validator whose chain has outrun the restart that a caller names tells the caller so, whatever its key, and does not take its proofs. Once the restart has locked a block, the caller no longer names it as pending.

**Cost.** A stranger who knows the hash of a partial block can get a later header and certificate, and the proofs of the epochs between them.

**Test.** `TestAStrangersRestartThatTheChainHasOutrunStopsNobody`.
