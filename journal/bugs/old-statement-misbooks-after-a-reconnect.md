# An old statement booked splits wrongly after a reconnect

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** After one broken connection, the statement of 0.1.0 booked 70.00 for a payment of 100.00, and exited with 0.

**Cause.** A node knew a statement by its `from_seq`, which a resumed one lacks.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. It no longer matters how they subscribe.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
