# A slow signer could not finish a payout

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** At 20 signatures a second, each run of 1,000 rows paid about 200, and ended as expired.

**Cause.** 512 rows were opened at once, and their 10 s ran while they queued for the signer.

**Fix.** For any key that is not in memory, a run begins with one open row. Each row that takes at most 3 s adds one, up to 512, and each slower one takes one away.
A row that expires queues again: a second test showed that retrying it in place still failed if the signer slowed down after a burst.

**Cost.** A quick key service needs about 3 s to reach the full rate. While rows take over 3 s, such a key pays one at a time. Each signature must still come within 10 s.

**Test.** `TestAPayoutKeepsPaceWithItsSigner`, its like in the SDK, and `TestAPayoutOutlastsItsSignersSlowingDown`.
