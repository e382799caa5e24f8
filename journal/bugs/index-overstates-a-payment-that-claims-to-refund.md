# An index overstated a payment that claimed to be a refund

> Area: index.

**Found by** an independent test of the clients.

**How it showed.** A shop refunded 20,000.00 for a cent.

**Cause.** The libraries check a payment's terms against its id. A payment with `refunds` has an id that leaves its amount out, also if that claim is false.

**Fix.** Such a payment is refunded only with a proven receipt.

**Cost.** Once the nodes have pruned it, that takes an archive.

**Test.** `TestAnIndexCannotOverstateAPaymentThatClaimsToBeARefund`, and its like in the SDK.
