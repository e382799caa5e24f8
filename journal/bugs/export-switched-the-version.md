# An export switched the version of the protocol

> Area: finality.

**Found by** a review of version 4 before its release, and an independent test of upgrades.

**How it showed.** The successor of a chain in version 3 began in version 4. So a recovery would have shut out every node, wallet and till of 0.2.0, although the operators had never switched.
Worse, 0.2.0 could not read the notice of the end that held such a genesis. Its validators ran on, its index called a lost payment paid, and its archive took an ended folder for damaged.

**Cause.** The export took the latest version that its build implements.

**Fix.** It takes the version that the parent had reached, but at least 3, as 0.2.0 did.

**Cost.** None.

**Test.** `TestASuccessorKeepsTheVersionThatItsParentHadReached`.
