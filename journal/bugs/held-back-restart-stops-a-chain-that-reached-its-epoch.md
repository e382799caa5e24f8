# A restart that never began could stop the chain once that had reached its epoch

> Area: strangers.

**Found by** reading [an earlier fix](stranger-replays-a-held-back-restart.md), and shown by `epochs/held-back-restart-stops-a-chain-that-reached-its-epoch`.
An independent test of the epochs found it too: `epochs/stranger-halts-with-a-held-back-restart-of-a-reached-epoch`.

**How it showed.** A forced restart into epoch 8 came too late, and nobody overruled it. Eight ordinary changes later a stranger gave it to `kestrel_restart`, and every validator stopped until the next forced restart.

**Cause.** A node stops for a forced restart that it cannot follow, since there may be two chains. The check for a late restart looked only at those that it could follow.

**Fix.** That check is now part of learning, and comes before the node either follows a branch or stops for one.
A certificate that the node has locked itself shows no beginning, though it may verify under both committees.

**Cost.** If such a restart begins after all, the other side stops at its first lock, and no sooner.
A certificate does not name its epoch's base. So if a majority of the restart's keys also vote in the running chain's epoch of that number, a node cannot tell one that it has yet to lock, or has pruned, from a beginning. It then stopped, until [a later fix](running-chains-votes-begin-a-held-back-restart.md).

**Test.** `TestARestartThatNeverBeganStopsNoChainThatHasReachedItsEpoch` in `internal/state/replica`.
