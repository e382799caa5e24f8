# The ledger paid a part that a node had invented

> Area: ledger.

**Found by** an independent test of the clients.

**How it showed.** A node added a part for itself to a hold's record. The shop signed that as the hold's due, and the node got 99.00 of 100.00.

**Cause.** A part that a capture marks as exactly due was compared with the hold only if the hold had one for that payee.

**Fix.** From [version 4](../version-4.md) the hold must have it.

**Cost.** A capture's parts are read once more. A client of somebody's own must raise the parts that it adds.

**Test.** `TestACaptureMustRaiseAPartThatItsHoldLacks`.
