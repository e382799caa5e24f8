# The losing side's proof of an epoch stopped a settled chain

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/losing-side-proof-halts-settled-chain`.

**How it showed.** After a fork was settled, a stranger started a node on the losing folder. Every validator took its epoch, and called its own chain abandoned.

**Cause.** Any proof that verified was followed, whatever its base.

**Fix.** An ordinary epoch whose base conflicts with the locked chain is a fork, and is refused if that fork is settled. So is one whose base is further than the node's lock and yet older. A node that has locked nothing since the settlement cannot tell that yet.

**Cost.** None.

**Test.** `TestTheLosingSidesEpochDoesNotStopASettledChain`.
