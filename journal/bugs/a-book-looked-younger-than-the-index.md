# A book of refunds looked younger than the index

> Area: index.

**Found** when a new test failed in CI, and then once in about 200 runs. An index that had skipped the past refused to refund a later sale, with `not_held`.

**Cause.** The index left a book only if that began before the index did. But a book is named after an expiry, which lies ahead. One that a crowded shop had begun seconds before the index looked like the index's own, although it had missed refunds there. Sales in those trees failed for as long as the book lasted.

**Fix.** For a sale that expires after the index's first minute, the index leaves any book that begins before then. That costs at most one more of an account's 64 books. Sales of the first minute stay as the manual describes them. The test that failed had refunded such a sale, and now waits the two minutes that the manual asks for.

**Test.** `TestAnIndexLeavesABookThatWasBegunJustBeforeIt`.
