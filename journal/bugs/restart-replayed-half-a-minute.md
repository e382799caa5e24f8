# After a crash under load, the chain waited for a replay of half a minute

> Area: halts.

**Found by** an independent test of the system's limits.

**How it showed.** All validators were killed at 25,000 retail payments a second, and a bare majority started again on hosts that lost 40% of their time. Blocks were final again after 7 to 8 s.

**Cause.** A checkpoint came every 60 blocks whatever they held, and a start executed all since then. The checkpoints are staggered, so the majority waited for the one with most to do.

**Fix.** A busy node saves [increments](../increments.md). It now takes 2.4 to 2.7 s.

**Cost.** A validator writes about 160 bytes more for each retail payment.

**Tests.** `TestARestartReplaysOnlyThePaymentsSinceTheLastIncrement`, and `TestABusyValidatorSavesAnIncrementAndStartsFromIt`.
