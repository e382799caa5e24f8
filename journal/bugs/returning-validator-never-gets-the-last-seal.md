# A validator that returned while sealing was paused never got the last seal

> Area: halts.

**Found by** an independent test of the fixes.

**How it showed.** It was current, and called block 10 the latest sealed one, where its peers had block 30.

**Cause.** A seal was sent only in answer to a signature for a block that it covers. In a pause all sign later blocks.

**Fix.** From eight seconds into a pause, each validator sends its latest seal to its peers in turn.
A read node had the same fault: it dropped the seal if a snapshot had skipped that block. It now tries again every two seconds, until it has the block's hash.

**Cost.** One seal, under 2 kB, from each validator every two seconds of a pause.

**Test.** `TestAValidatorThatReturnsInAPauseGetsTheLastSeal` and `TestTheLastSealWaitsUntilTheNodeHasItsBlock`.
