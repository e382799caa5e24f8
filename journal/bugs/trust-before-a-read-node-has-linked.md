# `disk trust` was obeyed before a running read node had linked again

> Area: finality.

**Found by** reading the code of [an earlier fix](trust-during-handback-loses-payments.md), and shown by `epochs/trust-before-a-read-node-has-linked`.

**How it showed.** The order came a second after the validators had started. The read node that held the last final payment linked a moment later, and the payment was gone.

**Cause.** No validator had been offered anything yet, and nothing gave read nodes time to do that.

**Fix.** The order waits until the validator has run for 6 s, and every other that it does not count as absent has been in touch for as long. A read node may follow any of them.

No wait is long enough for every read node. One that takes longer looks the same as one that is down: `epochs/known-trust-while-a-read-node-is-down`.

**Cost.** `disk trust` takes up to 6 s longer. If a link between validators never lasts 6 s, the command gives up after a minute.

**Test.** `TestAnOrderToTrustADiskGivesReadNodesTimeToLink` in `internal/node/validator`.
