# An act that took effect was called expired

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** Once the nodes had pruned a change of an issuer's cap, `kestrel receipt` exited with 4.

**Cause.** The index kept no receipt that names no account, and its `not_found` was taken for a no.

**Fix.** An index of all accounts keeps them all. A database that 0.2.0 filled [lacks the earlier ones](older-database-denies-an-act.md).

**Cost.** One row for each such act.

**Test.** `TestAnIndexOfAllAccountsKeepsAnActThatNamesNone`.
