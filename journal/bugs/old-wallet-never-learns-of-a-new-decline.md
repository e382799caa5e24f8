# An old wallet never learned of a new decline

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A wallet of 0.1.0 that was declined with `already_paid` went round the nodes until its deadline.

**Cause.** It could not decode the reason, and blamed the node.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The wallet fails at once.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
