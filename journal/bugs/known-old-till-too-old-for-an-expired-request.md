# An old till was stopped by another till's request

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A till of 0.1.0 whose request had only expired was told that it is too old, although the manual promised that it keeps working.

**Cause.** A node cannot know which request an old till waits for, and another had been paid at a second attempt.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The promise is withdrawn: this till still gets the error, and now so does every other.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
