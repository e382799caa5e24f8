# Repeating a guardian's removal put it off

> Area: ledger.

**Found by** an independent test of the ledger, from reading the code.

**How it showed.** On a stopped account, each repeat of `key guardian --none` began the delay again, although the command is meant to be safe to repeat.

**Cause.** Every change of guardian set a new time.

**Fix.** From [version 4](../version-4.md), naming the pending guardian again keeps its time, as asking again for a recovery does.

**Cost.** None.

**Test.** `TestRepeatingAGuardiansRemovalDoesNotPutItOff`.
