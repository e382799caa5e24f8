# A statement left out final payments, and exited with 0

> Area: index.

**Found by** an independent test of the index: `index/statement-silently-short`.

**How it showed.** Behind a proxy over two indexes, of which one was stale, a statement had 3 of 8 sales.

**Cause.** One call checked that the index covered the period, and other calls read the pages. A short last page from an index that was behind passed for the end.

**Fix.** Each page must reach the seq that the check saw, and begin early enough. The command asks again while the index is `behind`. `AllHistory` and `allHistory` hold later pages to the place of the first.
A statement from a node now waits for `--timeout` without an event before it gives up, so that a large event does not end it.

**Cost.** A list that used to be silently short is now an error.

**Test.** `TestAStatementIsNotCutShortByAnIndexThatIsBehind` and `TestAListIsNotCutShortByAnIndexThatIsBehind`.
