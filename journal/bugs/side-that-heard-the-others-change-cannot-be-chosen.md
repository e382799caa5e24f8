# After a fork, the side that had heard of the other's change of validators could not be chosen

> Area: finality.

**Found by** an independent test of the epochs: `epochs/side-that-heard-the-others-change-cannot-be-chosen`, and `epochs/side-that-heard-the-others-change-cannot-be-settled` for the setting.

**How it showed.** The short side had replaced a key, and the long side saved that epoch and called itself abandoned. `act draft restart` then said that its nodes were on different sides, and with `forks-settled-through` they stayed abandoned.

**Cause.** Both went by the latest known epoch. Only a restart was thought able to leave a branch that the operators might want back.

**Fix.** The draft goes back to the named nodes' own branch if the latest epochs verify none of their locks, and warns of what that undoes.

The setting still cannot choose that side, since its nodes cannot forget the epoch: [a cure was tried, and undone](setting-revives-an-abandoned-side.md). `epochs/known-shorter-side-cannot-be-settled` shows the same for a side that had not reached the other's base.

**Cost.** None.

**Test.** `TestARestartMayChooseTheSideThatHasHeardOfTheOthersChange` in `internal/cli`.
