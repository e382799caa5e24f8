# A sale that was still on its way was called not refundable

> Area: clients.

**Found by** an independent test of the SDK, by reading.

**How it showed.** A shop refunds a sale that it has seen provisionally paid. That is revoked, and paid again two seconds later. The refund had meanwhile ended with `not_refundable`, which says not to retry.

**Cause.** The client took the index's "not found" for good once the index was final up to the call, though the purchase could still execute.

**Fix.** In Go and TypeScript it goes on asking until the index is final past the purchase's expiry.

**Cost.** Refunding a purchase that is alive and never paid takes up to a minute to fail. An Ethereum transfer has no expiry, and is judged as before.

**Tests.** `TestARefundWaitsForASaleThatMayYetBePaid`, and its like in `refund.test.ts`.
