# One node had a capture refused that had been made

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** A node showed a closed hold as open, with a unit of 1.00. The repeat of a sealed capture of 62.10 then ended as refused.

**Cause.** Receipts do not prove a hold's unit. The clients counted on the ledger's decline, but refused before they asked it.

**Fix.** A refusal rests on the proven record, or on two nodes. Only a capture of more than is held is refused on receipts alone, which prove that.

**Cost.** Such a refusal takes about a second, and two nodes if they are private.

**Test.** `TestOneNodeCannotRefuseACaptureByItsUnit`, and its like in the SDK.
