# The old verify called a sound chain false

> Area: storage.

**Found by** an independent test of upgrades.

**How it showed.** At the first block after the switch, `verify --node` of 0.1.0 exited with 7.

**Cause.** Version 3 changes what a header's contents commit to, but its `OldestClient` was 2.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The command exits with 1.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
