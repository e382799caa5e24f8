# The old paysRequest denied a second attempt

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A shop on the SDK of 0.1.0 followed its account, and took a request's payment for another.

**Cause.** A second attempt has another id, and nodes did not stop plain followers.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. That entry lists where the old SDK can still get such a receipt, as from an index.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt`.
