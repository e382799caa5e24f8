# A validator on a fork's losing side vouched for its chain while it held the restart

> Area: clients.

**Found by** a review of a test that [an earlier fix](half-sent-restart-stops-wallets-that-list-its-holder.md) had changed. Only that test has shown it, and it has no script.

**How it showed.** A forced restart chose the longer side of a fork. A validator of the shorter side had the restart, but not yet a sign of its beginning. It gave a new client a final receipt that the restart undoes.

**Cause.** Such a validator keeps the restart from its clients, so they no longer asked it for the path to the restart's base. Nor could it see for itself that it was abandoned, since its lock was below that base.

**Fix.** While a validator lacks the base of a forced restart that it keeps from its clients, it counts as not caught up. It still answers the calls that operators need.

**Cost.** One that is merely behind refuses too, until it has the base or hears that the restart has begun or was outrun.

**Test.** `TestAClientTakesAnEarlierReceiptOnlyIfAForcedRestartKeptIt` has its case of a restart that has not begun again.
`TestAClientTakesThePathToARestartFromAnyNode` had lost its hold in the same way, since its client never heard of the restart. It now checks that too.
