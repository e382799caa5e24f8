# A denial read like a no, and a denied use of a code could not be called off

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** A node denied a payment and passed it on later, and the command had given no hint of that. And `pay --cancel` by a key that was over its budget stayed denied.

**Cause.** Only the help said that a denial is undecided. `CancelPurchase` sent the use again to get its decline, but authority is checked before the fence.

**Fix.** The message says until when the payment may still execute. After the withdrawal, a denial leads to a wait for the receipt or the proven expiry.
An independent test of that fix found that a revoked key, whose withdrawal is denied too, still stayed undecided. It now waits in the same way. At an open link it cannot, since the earlier attempts' ids are unknown: another key of the account must call those off.

**Cost.** Such a cancellation waits for the use's expiry.

**Tests.** `TestADeniedKeyIsWarnedAndCallsOffItsUseOfACode`, and its like in `request-pay.test.ts`.
