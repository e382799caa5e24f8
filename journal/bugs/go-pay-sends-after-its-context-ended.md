# Go's Pay charged a customer who had cancelled

> Area: clients.

**Found by** an independent test of the clients: `clients/go-pay-sends-after-its-context-ended`.

**How it showed.** With a context that had already ended, `Pay` returned "context canceled", and the money moved.

**Cause.** The client queued each call first, and looked at the context afterwards.

**Fix.** It looks before it asks a signer, and before it queues any call or send. That covers `Submit` too.

**Cost.** None.

**Test.** `TestNothingIsSentAfterTheContextHasEnded`.
