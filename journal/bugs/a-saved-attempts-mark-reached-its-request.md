# A saved attempt's mark reached its request

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** In the TypeScript SDK, an attempt that had been through `JSON.stringify` was sent, but any failure of it came out as a `MalformedError`, which says that nothing was sent.
A gate never heard a decline, and a restarted wallet never got the receipt of a link that its account had paid.

**Cause.** A saved purchase with details has `/v2` after its salt. `requestOf` copied that into the request, whose salt takes no mark.

**Fix.** `requestOf` takes the mark off. It is the only place that makes a request of a purchase. Go takes the mark off as it decodes.

**Cost.** None.

**Test.** "an attempt that was saved as JSON speaks of its request" in `request-pay.test.ts`.
