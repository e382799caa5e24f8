# Each tap signed every earlier decline again

> Area: clients.

**Found by** an independent test of the fix for [undecided attempts](a-decline-left-an-earlier-attempt-alive.md).

**How it showed.** A passkey was prompted once for every earlier decline of the request. After several, a funded tap ran out of time.

**Cause.** A call learned what had become of an attempt only by signing and sending it.

**Fix.** It looks the attempt up first, and passes over one that is proven declined. If no node answers promptly, it sends as before. `Tap` still signs the first attempt before it connects.

**Cost.** A round trip before the first signature for a brief request, unless the key is in memory or the call is `Tap`. An earlier decline costs one question, in place of a signature and three calls.

**Test.** `TestALaterTapPromptsOnceHoweverManyWereDeclined`, and its like in the SDK.
