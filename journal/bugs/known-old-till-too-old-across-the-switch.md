# An old till was stopped by chance after the switch

> Area: clients.

**Found by** an independent test of upgrades.

**How it showed.** A till of 0.1.0 that waited across the switch was told that it is too old, although the manual promised that it keeps working.

**Cause.** Its cursors had no mark, so the next node took it for an index.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. The promise is withdrawn: this till still gets the error, and now so does every other.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt`.
