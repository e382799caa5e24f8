# After a restore, a revoked payment stayed announced

> Area: index.

**Found by** the project's manual, which advised shops to reconcile.

**How it showed.** An endpoint heard of a provisional payment, the database went back to a backup, and the chain revoked the payment. No `payment.revoked` came.

**Cause.** Only the database knew what had been sent, and the chain keeps nothing that it revokes.

**Fix.** Before it sends a message about a payment that is not locked, the index appends a line to a file outside the database. Once that time is final, the writer compares each line with its rows. If the payment is not there and has no revocation, it makes one.
The rule does not ask whether there was a restore, so it also covers a switch to a standby that lags.

If the file is lost too, only the shop knows what was sent. So an index that starts without it sends each provisional endpoint one `provisional.recheck`, with the time of its database's last final block.
We also weighed "all later payments are void unless sent again". The index cannot tell a restore from a move, so that would suspend sound orders at every move, and it would have to send them again. Asking is true in both cases.

**What remains.** The file is not synced, so a loss of power can take its last lines. The recheck has since been made to follow every start, which covers that: see `TestARestoreWithOldNotesHasTheShopRecheckWhatItWasSent`.

**Cost.** One unsynced write before each batch of provisional webhooks, and one query for each of their partial blocks. Other levels pay nothing.

**Tests.** `TestARestoreLosesNoRevocation` and `TestARestoreOnAnotherHostHasTheShopRecheckWhatItWasSent`.
