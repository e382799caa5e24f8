# A node's answer switched one of the SDK's checks off

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** One node without a key passed an unpaid link as paid, and a final payment as sealed.

**Cause.** An object in place of a list of records skipped the proof. A `chain_id` that the node added to a receipt made any seal do.

**Fix.** Records must be a list of those asked for, and a receipt keeps only its own members. Each receipt is copied once more.

**Cost.** One copy of each receipt.

**Test.** `sdk/typescript/test/answers.test.ts`.
