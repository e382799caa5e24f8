# Eight addresses stopped everybody's large requests

> Area: strangers.

**Found by** a review of the limits on one address, which left it open: `clients/known-eight-addresses-stop-large-requests`.

**How it showed.** Eight addresses each began 32 requests of over 16 KiB, and finished none. A ninth waited for as long as they kept that up.

**Cause.** The node had 256 places for such requests, and any source could hold 32.

**Fix.** There are 256 spare places, for when those are taken, and a source gets only one of them.

**Cost.** With 256 sources, requests that are being read can hold twice as much memory as before. While the usual places are taken, a source's large requests are read one at a time.

**What remains.** 256 addresses can hold the spare places too.

**Test.** `TestOtherSourcesUnfinishedRequestsStopNobodysLargeOnes` in internal/node/rpc.
