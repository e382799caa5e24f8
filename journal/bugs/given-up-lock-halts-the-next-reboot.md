# A lock that the operators had given up halted the chain at the next reboot

> Area: halts.

**Found by** an independent test of the operator's tools: `epochs/given-up-lock-halts-the-next-reboot`.

**How it showed.** The chain was resumed from backups, and `disk trust` gave up a later lock that a read node had shown. Before the chain was as long again, all validators rebooted. They waited for that lock once more.

**Cause.** Every validator remembers the latest lock that a read node has proven, and saves it. Only those that were given the order forgot it. The others had rejoined without one, and after the reboot they told everybody.

**Fix.** A validator forgets a lock once it is current without it, at least two seconds after it heard of it. The chain has then gone on, whoever was given the order.
It forgets the order too, so that this no longer hides what read nodes show of the new chain below that seq.

**Cost.** None. A reboot within about a second of the chain's return still needs the orders again.

**Test.** The script, and `TestALockThatWasGivenUpIsForgottenByAllOnceTheChainRuns` in `internal/node/validator`.
