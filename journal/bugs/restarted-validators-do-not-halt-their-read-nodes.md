# A halted validator that had been started again no longer halted its read nodes

> Area: finality.

**Found by** an independent test of [a fix](read-nodes-do-not-halt-if-both-sides-changed.md): `epochs/restarted-validators-do-not-halt-their-read-nodes`.

**How it showed.** Both sides had changed their validators, and halted while their read nodes were cut off. After a start of the validators, the read nodes gave final receipts for both halves of a double spend.

**Cause.** The proof of the other side was kept only in memory, and the bare evidence halts nobody.

**Fix.** It is saved with the evidence, and loaded while that fork is open.

**Cost.** A new table in the data folder, with one row for each such fork.

**Test.** `TestTheSideThatHasHaltedANodeOutlastsARestart` in `internal/state/replica`.
