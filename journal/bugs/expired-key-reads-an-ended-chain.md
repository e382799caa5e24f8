# An expired key read an ended chain for ever

> Area: strangers.

**Found by** an independent test of the operator's tools.

**How it showed.** After its expiry, a key signed a fresh login, and got its account's history from a private archive of an ended chain. So did a key that the successor had revoked.

**Cause.** A key's expiry went by the latest block's time, which stands still after an end or in a halt.

**Fix.** It goes by the node's present time, as a login's own expiry does. A guardian's recovery still goes by the blocks.

**Left open.** An ended chain's nodes follow no successor, and so cannot know of its revocations. Refusing all logins there would cure that, and would keep every wallet from its own past. The revoked key learns nothing new, since that history no longer grows.

**Cost.** None.

**Test.** `TestAKeyStopsReadingAnEndedChainAtItsExpiry` in `internal/node/rpc`.

**What was open at commit 55fcbc4c.** A key that is revoked in a successor goes on reading the ended chain at its private nodes. It sees nothing that it could not read before. Shown by `TestKnownIssueAnEndedNodeTrustsAKeyForEver`.
