# A node that had just caught up answered `null` for final transfers and blocks

> Area: answers.

**Found by** independent tests of the ledger and of read nodes: `ledger/eth-null-after-catching-up` and `readers/eth-null-after-catching-up`.

**How it showed.** A call that reached a stale node shortly before it caught up got `null`, or `header not found`, for what had been final for seconds.

**Cause.** The methods looked first, then waited for the node to be current, and gave the answer of the old look.

**Fix.** `Service.search` is now the one way to a "no": the node must have been current before the look began, and otherwise it looks again.

**Cost.** None.

**Test.** `TestANodeThatCatchesUpDuringACallLooksAgain` in `internal/node/eth` asks twelve methods.
