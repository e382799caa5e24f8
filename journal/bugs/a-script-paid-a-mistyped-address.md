# A script paid a mistyped address

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** `kestrel pay --to` an address in lower case, with one wrong digit, exited with 0.

**Cause.** The [question about an unused address without a checksum](../typos-in-addresses.md) was skipped where nobody could be asked.

**Fix.** There the command refuses, unless it is given `--new-payees`. A request's URI is exempt, since no script types one.

**Cost.** One more connection and call for such addresses. A script that pays new accounts in lower case needs the flag. Where the nodes will not tell a balance, as private ones do, a script still goes on.

**Test.** `TestNoMoneyGoesUnconfirmedToAnUnusedAddressWithoutAChecksum`.
