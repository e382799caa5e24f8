# A script paid a mistyped address

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** `kestrel pay --to` an address in lower case, with one wrong digit, exited with 0.

**Cause.** The [question about an unused address without a checksum](../typos-in-addresses.md) was skipped where nobody could be asked.

**Fix.** There the command refuses, unless it is given `--new-payees`. A request's URI is exempt, since no script types one.

**Cost.** One more connection and call for such addresses. A script that pays new accounts in lower case needs the flag.
At first a script still went on where the nodes told no balance, as private ones do. Now it is refused there too, so it needs checksums or the flag for every payee. If the nodes are down, it waits for 30 s and fails.

**Tests.** `TestNoMoneyGoesUnconfirmedToAnUnusedAddressWithoutAChecksum` and `TestAScriptPaysNoAddressWithoutAChecksumThatTheNodesSayNothingOf`.
