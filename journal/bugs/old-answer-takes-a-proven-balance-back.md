# An old answer took a proven balance back

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** After a proven balance of 0, a node replayed an old proof twice, and the client returned 100,000.00.

**Cause.** A client [forgets unproven seqs](one-false-seq-ended-all-reads.md) that a current node is far behind. It counted that of a proven balance or record among them.

**Fix.** Those count as proven, since their proof bounds them.

**Cost.** Nothing.

**Test.** `TestAReplayedAnswerDoesNotTakeAProvenBalanceBack`.
