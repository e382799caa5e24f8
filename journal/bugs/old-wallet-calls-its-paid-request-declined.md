# An old wallet called its paid request declined

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A request was declined, and then paid by the same account from an upgraded device. The wallet of 0.1.0 still said that it was safe to pay afresh.

**Cause.** It asks only about the first attempt, and nodes did not guard old wallets.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The wallet gives no verdict.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
