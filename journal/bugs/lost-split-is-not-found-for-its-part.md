# The payee of a lost split's part was told `not_found`

> Area: index.

**Found by** an independent test of the clients.

**How it showed.** A successor did not keep a final split. The part's payee got 404 in place of 410.

**Cause.** The table `lost` had only the payer and the payee.

**Fix.** Schema 9 keeps the details too, and one function says who may read a payment, lost or not. Rows from before it have no details.

**Cost.** One more column.

**Test.** `TestThePayeeOfAPartIsToldThatItsSplitIsLost`.
