# The validators that a restart had removed ran on, and the two sides never met

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-restart-sides-never-meet`.

**How it showed.** The kept side moved to new hosts. After the network had healed both sides stayed current, and the same money was final on both.

**Cause.** Validators called only the seats of the latest committee.

**Fix.** They also call every address that a restart has left behind, until the node there knows of the restart. No history is taken in such a call.

**Cost.** Each validator dials an address that never answers for as long as it runs: every second while the restart has yet to begin, and then every three.

**Test.** `TestAValidatorThatARestartRemovedIsCalledUntilItKnows`.
