# After a drop, sums of refunds were too low

> Area: index.

**Found by** an independent test that compared two indexes.

**How it showed.** A payment that one index had dropped was refunded. That index's refunds and refunded fees for the present month lacked it.

**Cause.** A claim whose payment is missing counted as false, also if the index could not have had that payment.

**Fix.** A drop leaves a digest of each refund that the payment can have, and later claims are checked against those. So the sums equal those of an index that drops nothing.
A first fix only marked the sums `refunds_incomplete`. That mark stays for what the index has skipped, or 0.2.0 has dropped, and `kestrel statement` now passes it on too.

| also weighed | why not |
|---|---|
| believe the claim | Anybody could make a payment count as a refund. |
| ask an archive | There may be none, and any stranger's claim would hold up the index for a call. |
| answer `not_held` | A stranger's cent would take a shop's totals, and the month's settlement, away for good. |

**Cost.** A database with `--keep-months` keeps growing, in SQLite by 38 bytes for each plain payment, unless its operator deletes the digests. The sweep reads what it deletes, and inserts a row for each.
Schema 12 adds a small index, for which the migration reads all payments once. An index that lacks some past reads up to 10,000 claims for each sum.

**Tests.** `TestADropChangesNoLaterRefund`, `TestSumsSaySoIfTheyMayLackTheRefundOfADroppedPayment` and `TestAStatementWarnsOfRefundsThatItsIndexCannotCheck`.

**What was open at commit 55fcbc4c.** A refund from before version 5 of a payment that an index has skipped, or dropped under 0.2.0, counts there as a payment. Totals, settlements and statements say so. Shown by `TestKnownIssueARefundFromBeforeVersion5OfASkippedPaymentCountsAsAPayment`.
