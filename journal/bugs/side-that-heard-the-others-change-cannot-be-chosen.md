# After a fork, the side that had heard of the other's change of validators could not be chosen

**Found by** an independent test of the epochs: `epochs/side-that-heard-the-others-change-cannot-be-chosen`, and `epochs/side-that-heard-the-others-change-cannot-be-settled` for the setting.

**How it showed.** The short side had replaced a key, and the long side saved that epoch and called itself abandoned. `act draft restart` then said that its nodes were on different sides, and with `forks-settled-through` they stayed abandoned.

**Cause.** Both went by the latest known epoch. Only a restart was thought able to leave a branch that the operators might want back.

**Fix.** The draft goes back to the named nodes' own branch if the latest epochs verify none of their locks, and warns of what that undoes. A node that starts with a fork settled forgets the epochs that it would now refuse.

One case is left: `epochs/known-shorter-side-cannot-be-settled`. A validator that had not reached the other side's base has entered that epoch, and replaced its Raft term. Forgetting the epoch would forget its promises in the last one. A forced restart can choose that side.

**Cost.** None.

**Test.** `TestARestartMayChooseTheSideThatHasHeardOfTheOthersChange` in `internal/cli`, and `TestSettlingAForkForgetsTheOtherSidesEpochs` in `internal/state/replica`.
