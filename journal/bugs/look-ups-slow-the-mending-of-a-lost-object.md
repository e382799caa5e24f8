# Look-ups slowed the mending of a lost object

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** Each look-up into a lost object delayed its mending by ten seconds.

**Cause.** The scrub took a missing object for an error of the machine, and waited anew after each row that had been mended.

**Fix.** It lists such rows at once. A store that is out of reach [gives another error](proxys-404-is-taken-for-lost-history.md).

**Cost.** None.

**Test.** `TestTheRowsOfALostObjectAreListedAtOnceAndSoonGivenUp` in `internal/state/store`.
