# A restart that never began stopped wallets

> Area: clients.

**Found by** an independent test of [an earlier fix](waiting-client-ignores-a-restart.md), which caused it: `epochs/half-sent-restart-stops-wallets-that-list-its-holder`.

**How it showed.** A forced restart reached one validator, which was cut off from the others. The chain ran on. A wallet that listed that validator last stopped paying after some seconds.

**Cause.** A validator gave clients the proof of a restart until it knew that the chain had outrun it. Read nodes were told only once it had begun.

**Fix.** Clients are told by the same test as read nodes. The rule is in the node, so it serves both libraries and any other. The operators' commands find the proof in `held_back`.

**Cost.** A client cannot verify a receipt that only the restart has locked until that has begun, and `kestrel validators` shows the restart only then. `kestrel_epochs` has a new field, `may_begin`.

**Test.** `TestARestartThatHasNotBegunStopsNoClient`. Two recorded cases hold both libraries to ignoring `held_back`.
