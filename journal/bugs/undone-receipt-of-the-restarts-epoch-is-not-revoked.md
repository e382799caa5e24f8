# An undone receipt was not called revoked if its side had reached the restart's epoch

> Area: answers.

**Partly open:** see [the known issues](../../docs/known-issues.md#clients).

**Found by** an independent test of the epochs: `epochs/undone-receipt-of-the-restarts-epoch-is-not-revoked`.

**How it showed.** As [before](undone-receipt-is-not-revoked.md), the restarted chain answered `dropped` without `revoked` while it was the shorter. The undone side had changed its validators, into the number of the restart's epoch.

**Cause.** Only restarts with a higher number than the cursor's epoch counted.

**Fix.** A cursor's term also names a proposer. If that has no seat in the node's own epoch of that number, the cursor is from another branch, and any restart below its lock has undone it. The undone side is mostly led by those whom the restart removes.

**What is left** is a proposer that has a seat on both sides, or an epoch that the node has not reached. The cursor holds only seqs, a term, and hashes beyond the node's chain. One from the restarted chain, at a node that is behind, differs only in those hashes, and must not be called revoked.
Naming the branch in the cursor would cure it, but earlier nodes refuse such a cursor. The answer is right once the chain is as long.

**Cost.** None.

**Test.** `TestARemovedValidatorsReceiptIsRevokedEvenIfItsEpochHasTheRestartsNumber` and `TestKnownIssueAnUndoneCursorLooksLikeOneThatIsAhead` in `internal/state/replica`.

**What was open at commit 55fcbc4c.** While a chain is shorter than a side that a forced restart of 0.1.0 undid, a provisional receipt from that side can get its true verdict without `revoked`. Shown by `TestKnownIssueAnUndoneCursorLooksLikeOneThatIsAhead`.
