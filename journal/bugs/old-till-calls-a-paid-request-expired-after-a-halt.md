# An old till called a paid request expired after a halt

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A request was paid at a second attempt. After a halt of 135 s, tills of 0.1.0 said that it had expired unpaid.

**Cause.** A node stopped guarding an old till after three lifetimes of a request, and a halt makes the till's replay longer than that.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. That guard is gone.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
