# A wallet went by the protocol that one node named

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** The first node left `protocol` out of the genesis. A request that was paid at its second attempt was then called declined.

**Cause.** The wallet asked about other attempts only if it took the chain for version 3. A genesis without its protocol has the same chain id.

**Fix.** A wallet goes by the request's salt, and always [asks about the request](an-attempt-was-taken-for-its-request.md).
Such a client also refused links, payouts and seals. It now first dials its other nodes, and takes a genesis that names the version, which the chain id then proves.
The SDK's `newRequest` cannot wait, so it refuses a link until one of them has answered.

**Cost.** A wallet asks about the request also on an older chain. On one that never left its first epoch and version 1, a refusal can wait 1.5 s for a silent node.

**Test.** `TestANodeThatHidesTheProtocolHidesNoPayment` and `TestANodeCannotHideTheProtocol`, and their like in `request-pay.test.ts`.
