# A lock that a read node had shown kept a forced restart from beginning

> Area: halts.

**Found by** an independent test of [the fix that caused it](copies-forget-a-proven-read-node.md): `epochs/remembered-offer-holds-up-a-forced-restart` and `epochs/linked-read-node-holds-up-a-forced-restart`.

**How it showed.** Three validators of five were gone, and the others had rebooted. A read node showed them a later lock, which they could not take without a majority. The operators signed a restart that accepted the loss, but it never began.
While the read node stayed linked, `disk trust` refused too.

**Cause.** A proven lock was only a seq, so it outlived the restart that gave it up.

**Fix.** It has its term too. A lock of an epoch before the last restart, and beyond that restart's base, counts for nothing.
The term also closes a gap that the same test suspected: a log of an earlier term that merely reaches the lock's seq no longer passes for holding it.

**Cost.** The message between validators has two more numbers.

**Test.** `TestALockThatARestartLeavesOutHoldsNoDiskBack` in `internal/node/validator`.
