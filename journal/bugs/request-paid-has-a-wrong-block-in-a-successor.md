# In a successor, `request.paid` gave a wrong block and seq

> Area: index.

**Found by** an independent test of the index.

**How it showed.** The ended chain's length was added to both.

**Cause.** The payment went out with the database's own count, and without its hold's status.

**Fix.** It is prepared as for a query, and has the endpoint's level if that is `sealed`.

**Cost.** None.

**Test.** `TestEachWatchedRequestHasItsTrueEndAcrossASuccessor`.
