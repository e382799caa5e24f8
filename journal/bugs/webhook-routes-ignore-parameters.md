# The webhook routes ignored unknown parameters, and acted

> Area: index.

**Found by** an independent test of the index (`index/webhook-routes-ignore-parameters`).

**How it showed.** `DELETE /v1/webhooks/{id}?message=…` deleted the whole endpoint, and `?only_failed=true` replayed delivered messages.

**Cause.** Each handler had to check for unread parameters itself, and four of five did not.

**Fix.** As for queries, a route first reads its parameters, and the shared wrapper refuses the rest before anything runs.

**Cost.** None.

**Test.** `TestNoWebhookRouteActsOnAnUnknownParameter`, which tries every route.
