# With the setting, both sides of a fork ran on if just one had changed its validators

> Area: finality.

**Found by** an independent test of [the fix for two changed sides](settled-loser-runs-on-if-both-sides-changed.md): `epochs/settled-loser-runs-on-if-one-side-changed`.

**How it showed.** All validators got `forks-settled-through`, but the loser kept its folder. Both sides went far beyond that seq in reach of each other, and the same money became final on both.

**Cause.** A side that has not changed stops when it learns the other's epoch. The setting makes it refuse that epoch, by a base that never moves, and it could then verify none of the other's later locks.

**Fix.** A node proves its side to any that is in an earlier epoch. One that refuses that epoch as settled compares the sides, as if both had changed, and halts if the other has gone on since the settlement.

**Cost.** It is the unchanged side that halts, even if it was the chosen one. A call to a node in an earlier epoch carries the proofs of all epochs.

**Test.** `TestOfTwoSidesThatBothGoOnAfterASettlementAtMostOneRuns` in `internal/node/epochsync`.
