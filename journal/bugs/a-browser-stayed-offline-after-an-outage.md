# A browser stayed offline after an outage

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** After 30 s without a network, taps in Chromium expired although all nodes were well.

**Cause.** After many failed WebSockets, Chromium holds each new one back for up to 5 s. The SDK closed it after 1.5 s, which counted as another failure.

**Fix.** In a browser, after eight recent failures, a socket gets 5 s more to open. The browser's own delay remains.

**Cost.** After an outage, a browser gives up on a dead node 5 s later.

**Test.** `sdk/typescript/test/throttle.test.ts`.
