# One call with retired keys halted a healthy chain

> Area: strangers.

**Found by** an independent test of [a fix](read-nodes-do-not-halt-if-both-sides-changed.md), before any release: `epochs/retired-keys-halt-a-healthy-chain`.

**How it showed.** A stranger with a past committee's retired keys signed a false base for the operators' true act, and showed a true lock of the chain as that side's. Every node halted.

**Cause.** The fix stopped asking that the lock conflict with the node's own chain, so that a read node which was a little behind would halt too. But a certificate does not name its epoch's base, so our own passed for the other side's.

**Fix.** The lock must conflict again. A read node that is behind is also given its own side's proof for that seq, signed in the latest epoch.

**Cost.** One more lock proof in that answer.

**Test.** `TestOurOwnLockAfterAForgedBaseHaltsNobody` in `internal/node/epochsync`.
