# After both sides of a fork had changed their validators, the shorter side ran on

> Area: finality.

**Found by** an independent test of [the fix](fork-unnoticed-after-changes-on-both-sides.md): `epochs/side-that-is-behind-runs-on-after-a-fork`.

**How it showed.** The sides met, and the one that was ahead halted. The other finalized payments until it reached the seq at which the first had changed its validators.

**Cause.** The evidence was built at the other side's base, and a node cannot prove a seq that it has not reached.

**Fix.** A side also proves the path from the receiver's lock to its own next base, which the shared committee has certified. That makes evidence at a seq which both have.

**Cost.** One more Merkle path in those calls.

**Test.** `TestASideHaltsThoughItHasYetToReachTheOthersChangeOfValidators` in `internal/node/epochsync`.
