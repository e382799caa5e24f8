# A history of one month denied a reference of another

> Area: index.

**Found by** an independent test of the commands.

**How it showed.** `kestrel history --reference R --month M` said flatly that the index has no such payment.

**Cause.** The list of flags that narrow a search lacked `--month`.

**Fix.** It is on the list, so the answer says that it covers only what the flags select.

**Cost.** None.

**Test.** `TestAHistoryDeniesNoMoreThanItHasSearched`.
