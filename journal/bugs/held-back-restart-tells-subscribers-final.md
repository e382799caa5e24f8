# The holder of a half-sent restart called blocks final that the chain then replaced

> Area: finality.

**Found by** the simulator's weather `storm-half-sent`, and shown on real processes by `epochs/held-back-restart-tells-subscribers-final`.

**How it showed.** A forced restart reached one validator, which had proposed partial blocks that nobody had locked. It told its subscribers that those were locked. The three validators that the restart removed then resumed, and replaced them. The restart never began.

**Cause.** A validator locks a restart's base as soon as it has the proof, but the chain can still outrun that restart. Only the relay to read nodes withheld such a lock. New calls were refused, but subscriptions and calls that were already waiting were not.

**Fix.** The feed itself holds back every lock beyond the restart's last certified partial block, until the node holds a partial block of the restart's epoch. A call that has been waiting ends with `behind`.
`kestrel_status` still gives that lock as the node's, marked stale, because operators need it.

**Cost.** Subscribers hear of those locks only when the restart begins, which for a forced one takes four seconds or more.

**Test.** `TestTheFeedTellsOfARestartsOwnLockOnlyOnceThatHasBegun` and `TestAWaitIsNotEndedByTheLockOfARestartThatHasNotBegun`.
