# An index that skipped the past could not refund some sales that it held

> Area: index.

**Found** by an independent test of the index's books. A `--skip-past` index ran beside the old one, and the shop refunded one new sale through the old. The new index then failed every earlier sale with `not_held`, for good.

**Cause.** The ledger lets a new book begin only after the latest refunded sale. The sales before that stay in trees whose other tallies the index has skipped, and receipts carry only roots.

**Options.** To begin the book earlier needs a refund, which the index cannot make. To let the ledger begin one anywhere would forget tallies, and so allow a second refund. To read every account's refunds at the start is to read the history that `--skip-past` avoids.

**Fix.** When a tally comes from a book that may have skipped refunds, the index compares its root with the ledger's. If the ledger would refuse it, the index follows that one account from block 1 to its own first block, and adds the refunds to `refund_log`.
The question waits two seconds for that. Its own answer is still the old one, so that refund is overtaken, and the library asks again. Wrong or missing rows can only prevent a refund, since the ledger checks the roots.

**Test.** `TestAnIndexThatSkippedThePastRefundsSalesBeforeAnothersRefund`, which was expected to fail.

**Cost.** A node reads the skipped history once for each such account, one at a time. A refund that overtakes the question can set that off in vain, at most once a day for an account in one run of the index.

**Still open.** If no node has that history, the tallies exist nowhere in reach. Refunds in an ended chain are not fetched. `TestKnownIssueAnIndexWhoseNodesLackThePastCannotRefundSomeSales` shows the first.
