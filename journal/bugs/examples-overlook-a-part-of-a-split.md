# The example shops and the tutorial overlooked a part of a split

> Area: clients.

**Found by** independent tests of the clients and of the SDK.

**How it showed.** The shops noted nothing for their part. The tutorial's printed another payee's amount, and no longer reconciled.

**Cause.** They went by a receipt's `payee`, `payer` and `amount`.

**Fix.** They go by its postings, and take the payer from its source.

**Cost.** None.

**Test.** The SDK's `shops.test.ts` and `tutorial.test.ts`.
