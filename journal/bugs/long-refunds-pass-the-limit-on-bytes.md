# Long refunds passed the limit on bytes

> Area: strangers.

**Found by** an independent test of the nodes' guards.

**How it showed.** One address sent refunds of 5.6 KB in the compact encoding. The chain took 22 MB a second from it, where 5 MB were allowed, and over half of a till's sends through that read node failed.

**Cause.** The limit was thought of as the price of parsing JSON, so the compact encoding skipped it. Before version 5 no purchase was long.

**Fix.** A compact send pays for the bytes that it would take in JSON. The sends of one message wait for that for two seconds in all, and are then refused as `rate_limited`.

**Cost.** A payment of up to 1 KiB pays nothing. While a longer one waits, so do those behind it on its connection, as in JSON.

**Test.** `TestLongCompactSendsCountAgainstTheLimitOnBytes`.
