# After a drop, sums of refunds were too low without saying so

**Found by** an independent test that compared two indexes.

**How it showed.** A payment that one index had dropped was refunded. That index's refunds and refunded fees for the present month lacked it.

**Cause.** A claim whose payment is missing counted as false, also if the index could not have had that payment.

**Fix.** Days, entries and settlements that have such a claim say `refunds_incomplete`. The commands and the explorer pass that on.

| to get the figure right instead | why not |
|---|---|
| believe the claim | Anybody could make a payment count as a refund. |
| ask an archive | There may be none, and any stranger's claim would hold up the index for a call. |
| keep a digest of each dropped payment | The database would grow without bound again, and a skipped past has none. |

Refusing the sums would let a stranger's cent take a shop's totals away.

**Cost.** Schema 12 adds a small index, for which the migration reads all payments once. An index that lacks some past reads up to 10,000 claims for each such answer.

**Test.** `TestSumsSaySoIfTheyMayLackTheRefundOfADroppedPayment`.
