# Refunded transfers blocked a purchase's refund, and a new index cannot refund some sales

> Area: index.

**Found** by an independent test of the index's books. After four quick refunds of Ethereum transfers in one tree, a purchase's refund failed with `not_held` at an index that had everything.

**Cause.** A crowded book's successor began after the latest refunded purchase. With none it began at 0, which the ledger refuses.

**Fix.** It begins after the present book's start at the earliest.

**Test.** `TestARushOfRefundedTransfersLeavesPurchasesRefundable`.

**Still open.** An index that has skipped a shop's refunds cannot refund a sale that expires no later than one which was refunded elsewhere before the index's own first refund.
The ledger then lets no new book begin for that sale, and its tree has tallies that the index lacks. Receipts carry only roots, so later refunds do not reveal them. Only the skipped history has them.
Shown by `TestKnownIssueAnIndexThatSkippedThePastCannotRefundSalesBeforeAnothersRefund`.
