# After a restore, a revoked payment stayed announced

**Found by** the project's manual, which advised shops to reconcile.

**How it showed.** An endpoint heard of a provisional payment, the database went back to a backup, and the chain revoked the payment. No `payment.revoked` came.

**Cause.** Only the database knew what had been sent, and the chain keeps nothing that it revokes.

**Fix.** Before it sends a message about a payment that is not locked, the index appends a line to a file outside the database. Once that time is final, the writer compares each line with its rows. If the payment is not there and has no revocation, it makes one.
The rule does not ask whether there was a restore, so it also covers a switch to a standby that lags.

**What remains.** If the file is lost too, nothing but the shop knows what was sent. The file is not synced, so a loss of power can take its last lines.

**Cost.** One unsynced write before each batch of provisional webhooks, and one query for each of their partial blocks. Other levels pay nothing.

**Test.** `TestARestoreLosesNoRevocation`.
