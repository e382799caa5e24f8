# A restart counted as begun before it had locked anything

> Area: finality.

**Found by** an independent test of [an earlier fix](held-back-restart-tells-subscribers-final.md) (`epochs/restart-with-an-unlocked-first-block-calls-its-base-final` and `epochs/held-back-restart-that-has-proposed-abandons-read-nodes`).

**How it showed.** A late restart proposed its first partial block, and a kept validator crashed before it voted. A subscriber was told that the base was final, and the restart then gave way to a chain with another block. Its proposer also went on passing it to wallets and read nodes.

**Cause.** There were two tests of whether a restart had begun. It could be outrun until it had locked a partial block, but clients heard of it as soon as it had proposed one.

**Fix.** There is one test, the first.

**Cost.** Clients hear of a restart's base one round trip later.

**Test.** `TestTheFeedTellsOfARestartsOwnLockOnlyOnceThatHasBegun` in `internal/state/replica`.
