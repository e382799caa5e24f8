# Adopting a successor cancelled true `request.paid` and `request.expired` messages for good

> Area: index.

**Found by** an independent test of the index.

**How it showed.** A shop's server was down in the seconds that the successor lacks. It never heard how two watched requests had ended.

**Cause.** The adoption cancels every message after the base, and a request's row was gone once its message was made.

**Fix.** The requests of the cancelled messages are watched again, so each gets the end that it has in the kept history.

**Cost.** None.

**Test.** `TestEachWatchedRequestHasItsTrueEndAcrossASuccessor`.
