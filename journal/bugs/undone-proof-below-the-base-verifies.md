# After a restart had settled a fork, the losing side's proofs still verified

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/undone-proof-below-the-base-verifies`.

**How it showed.** The operators kept the longer side of a fork. A proxy replayed the losing side's answer about a payment, and a client that knew of the restart called it final.

**Cause.** An epoch's end is judged by the seq, and by the hash only at the base. Below it, the certificates of both sides are true.

**Fix.** When a node proves a receipt or a balance from before a forced restart, both clients also ask it for the Merkle path from that partial block to the restart's base.

This does not reach a proof that is checked without a node, or one from an index. Requiring the path in the proof itself would make every receipt invalid that a shop had saved before the restart.

**Cost.** One more call for each such proof, and one more field in `kestrel_epochs`. A node that lacks the hashes between the two cannot answer, so the client turns to another.

**Test.** `TestAClientTakesAnEarlierReceiptOnlyIfAForcedRestartKeptIt`, and the end of the SDK's `epochs.test.ts`.
