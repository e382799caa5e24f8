# `verify --node` gave up at a node with the shipped rate limit

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-gives-up-at-the-shipped-rate-limit`.

**How it showed.** On a sound, idle archive it stopped within seconds, with `rate_limited`.

**Cause.** It asks for many costly blocks at once, and the client gives up a read after three refusals.

**Fix.** `verify.Remote` waits and asks again, for as long as the answer is `rate_limited`.

**Cost.** None.

**Test.** `TestARateLimitIsWaitedOut` in internal/node/verify.
