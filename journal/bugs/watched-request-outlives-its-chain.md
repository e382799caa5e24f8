# A watched link of an ended chain got no `request.expired` for up to 90 days

> Area: index.

**Found by** an independent test of the index.

**How it showed.** `/v1/request` said `expired` at once, and no message came.

**Cause.** The query and the webhook each had their own rule for an expiry.

**Fix.** Both use `Progress.IsOver`, and an adoption makes every watched request due. An ancestor's request can be watched too.

**Cost.** None.

**Test.** `TestEachWatchedRequestHasItsTrueEndAcrossASuccessor`.
