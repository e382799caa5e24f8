# An offline attempt expired with its link

> Area: clients.

**Found by** a review of the SDK.

**How it showed.** Without an expiry, `purchaseOf` gave an attempt at a link that could execute only in the link's last minute, perhaps weeks after it was signed.

**Cause.** The request's expiry was the default. Go has none.

**Fix.** `purchaseOf` refuses that.

**Cost.** A program must pass `expiry` for a link, or use `purchaseFor`.

**Test.** "an attempt at a link does not take the link's expiry".
