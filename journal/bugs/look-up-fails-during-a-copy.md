# A look-up failed while its payment was being stored

> Area: answers.

**Found by** an independent reading of the index.

**How it showed.** On PostgreSQL under load, asking for a payment by its id could give `unavailable` just before it appeared.

**Cause.** A copier commits the row before the writer commits its partial block. The look-up read the row, with no block, before it compared the position.

**Fix.** The query itself leaves out rows beyond the level.

**Cost.** None.

**Test.** `TestWhatCopiersLeaveWithoutTheWritersCommitIsNeverShown`.
