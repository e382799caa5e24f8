# One hold stopped an old shop for good

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** After a stranger's hold of a cent, the example shop of 0.1.0 said `offline` for ever, and gave no reason.

**Cause.** It could not verify the receipt, took each node for a liar, and tried the next.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The shop says so at the switch.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt`.
