# A node can hide a freeze beside a proven balance

> Area: clients.

**Found by** an independent test of the ledger.

**How it showed.** A node left an account's standing out of its answer, and `kestrel balance --prove` called the rest proven.

**Cause.** Held money and freezes are in a record, and the log of records cannot prove that one is absent.

**Fix.** From [version 4](../version-4.md), an account's row says whether it has a standing, and both libraries then demand it. For an earlier block, the command claims only what is proven.

**Cost.** A section of accounts in which any has a standing takes 8 bytes more for each. Merging a block looks up the account of each changed standing, and the first block of version 4 reads all records.

**Test.** `TestANodeCannotHideHeldMoneyBesideAProvenBalance` and `TestAStandingOfVersion3CannotBeHiddenAfterTheSwitch`.
