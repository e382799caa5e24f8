# After a loss of power, a laggard waited for a lock whose block the others held

> Area: halts.

**Found by** an independent test of [the fix that caused it](known-live-snapshots-resume-chain-past-a-read-node.md): `epochs/laggard-waits-for-a-lock-that-two-logs-hold`.

**How it showed.** Four validators lost power, and three came back, of which one had been lagging. A read node showed them the last lock, which none had saved, and went down. The chain stood still, although two logs held that block.

**Cause.** The laggard looked only at its own log, and so counted as empty. It could not fetch the block, because nobody had it locked.

**Fix.** Each validator tells the others whether its log holds the block. One that lacks it does not wait if every majority that is in touch has a holder, since the next election then keeps the block.

**Cost.** One more byte in that message.

**Test.** The script, and `TestALaggardWaitsForNoLockThatEveryMajorityInTouchHolds` in `internal/node/validator`, which tests the rule alone.
