# The example wallet could never pay again

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** A purchase that was left at the prompt for an hour blocked all others with `pruned`.

**Cause.** Only a receipt or a no cleared it, and neither could come.

**Fix.** The wallet lists such a purchase as unknown, and goes on.

**Cost.** None.

**Test.** `web/test/passkey.test.js`.
