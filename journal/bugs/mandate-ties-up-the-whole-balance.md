# A small mandate tied up a whole balance

> Area: ledger.

**Found by** an independent test of the ledger.

**How it showed.** The payee of a mandate for 1.00 placed tiny holds, and captured them in steps. Then 249.00 had to stay in the customer's balance.

**Cause.** Each step adds to the payer's record, and the bound on reserves applied only if the capture's own key had a budget.

**Fix.** From [version 4](../version-4.md) the bound applies to all that a payment adds to another account's records.

**Cost.** If the payer already keeps two reserves, a capture in steps can be declined. One that closes the hold cannot.

**Test.** `TestAMandatesPayeeCannotTieUpTheAccountWithCaptures`.
