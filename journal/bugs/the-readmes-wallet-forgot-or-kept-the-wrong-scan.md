# The README's wallet forgot a scan that could pay, and kept one that could never be settled

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** After a crash, a dismissed prompt made it forget a scan whose earlier send then paid. Opened after the nodes had pruned a saved scan, it ignored every later one.

**Cause.** It took a `SignerError`, which speaks of one call, for a no about a request that it had resumed. And it had no branch for `pruned`, which never passes.

**Fix.** It forgets a scan after a signer's failure only if this run saved it. It sets a pruned one aside, and says so.

**Cost.** Six lines of the recipe.

**Test.** `readme-wallet.test.ts` runs the block as it is printed.
