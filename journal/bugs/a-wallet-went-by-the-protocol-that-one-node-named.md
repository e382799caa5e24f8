# A wallet went by the protocol that one node named

**Found by** an independent test of the SDK.

**How it showed.** The first node left `protocol` out of the genesis. A request that was paid at its second attempt was then called declined.

**Cause.** The wallet asked about other attempts only if it took the chain for version 3. A genesis without its protocol has the same chain id.

**Fix.** A wallet goes by the request's salt, and always [asks about the request](an-attempt-was-taken-for-its-request.md). Such a client still refuses links and seals until it connects afresh.

**Cost.** A wallet asks about the request also on an older chain.

**Test.** `TestANodeThatHidesTheProtocolHidesNoPayment`, and its like in `request-pay.test.ts`. `TestKnownIssueANodeThatHidesTheProtocolMakesAClientRefuseLinks` is expected to fail: a true genesis of version 1 looks the same.
