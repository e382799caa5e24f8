# Each retry of a seizure's refund paid again

> Area: clients.

**Found by** independent tests of the clients and of the ledger.

**How it showed.** Three runs of one refund paid back 210 of 70.

**Cause.** The clients refused only acts without a payer, while the index counts the refunds of no act.

**Fix.** Both clients refuse every act. The index also ignores an act that shares a batch with its refund.

**Cost.** Seized money goes back by a plain payment.

**Test.** `TestASeizureIsNotRefunded` in `client`, and the SDK's `refund.test.ts`.
