# Refunded transfers blocked a purchase's refund, and a new index cannot refund some sales

> Area: index.

**Found** by an independent test of the index's books. After four quick refunds of Ethereum transfers in one tree, a purchase's refund failed with `not_held` at an index that had everything.

**Cause.** A crowded book's successor began after the latest refunded purchase. With none it began at 0, which the ledger refuses.

**Fix.** It begins after the present book's start at the earliest.

**Test.** `TestARushOfRefundedTransfersLeavesPurchasesRefundable`.

The new index's refunds have [a file of their own](a-new-index-could-not-refund-its-sales.md).
