# At a read node, viem's synchronous send still timed out without a hash

> Area: answers.

**Found by** an independent test of [the first fix](viems-sync-send-times-out-without-a-hash.md).

**How it showed.** A read node's upstreams were frozen for 12 s. viem threw a bare timeout after 10, and the transfer then executed.

**Cause.** The wait of 7 s began only after the forward had given up, which took over 3.

**Fix.** Unless the caller names a timeout, one deadline of 7 s covers both the send and the wait. [A later fix](sync-send-waits-before-its-deadline.md) covers the waits before those.

**Cost.** Error 4 comes up to 3 s sooner. A transfer that is still waiting for its payer's earlier ones then gets `nonce too high`.

**Test.** `TestASynchronousSendCountsItsWaitFromItsStart`.
