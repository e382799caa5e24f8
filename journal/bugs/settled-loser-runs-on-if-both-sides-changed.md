# With the setting, two sides that had both changed their validators ran on for ever

> Area: finality.

**Found by** an independent test of the epochs: `epochs/settled-loser-runs-on-if-both-sides-changed`.

**How it showed.** A losing validator got `forks-settled-through`, and kept its folder. Both sides went beyond that seq in reach of each other, and the same money was spent on each.

**Cause.** The settlement was held against evidence at the base of the other side's first epoch, whose seq and date never move.

**Fix.** It must also cover the two locks that were compared. A read node now asks for the side that has halted its neighbour even if it takes the evidence for settled.

**Cost.** A losing side that runs on halts the chosen one too, as it does when nobody has changed validators.

**Test.** `TestASettlementDoesNotCoverChangedSidesThatBothRunOn` in `internal/state/replica`, and `TestReadNodesHaltWithAValidatorWhoseSettledForkHasGoneOn` in `internal/node/relay`.
