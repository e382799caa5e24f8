# An index that was upgraded late lacked signers and reasons

> Area: index.

**Found by** an independent test of upgrades.

**How it showed.** An index of 0.1.0 ran past the switch. After its upgrade it had no signer for an added key's payment, and no reason for an `already_paid`.

**Cause.** Nodes stopped an old index only at receipts with new terms.

**Fix.** In version 3, nodes [refuse the programs of 0.1.0](../refusing-old-programs.md) with `this client is too old`. Its stream ends before the first receipt of version 3, and it resumes there once it is upgraded.

**Cost.** Programs of 0.1.0 stop working in version 3.

**Test.** `TestTheSwitchStopsOldClientsBeforeTheirNextReceipt` and `TestUpgradeFromThePreviousRelease`.
