# Submitting a late restart again stopped the healthy majority

> Area: finality.

**Found by** an independent test of restarts, with `epochs/repeated-submit-of-a-late-restart-stops-the-chain`.

**How it showed.** The holder said that it would not begin the restart. The operator repeated `act submit` and named all validators. It reported success, and the three that had gone on were abandoned.

**Cause.** Once any node had the finished proof, the command skipped its check that no node had gone beyond the base.

**Fix.** It skips that check only if a node proves a lock since the restart.

**Cost.** To stop the removed validators by hand, the operators must wait until the restart has locked a block.

**Test.** `TestARestartThatTheChainHasOutrunMisleadsNoClientAndIsNotSubmittedAgainUntilItHasBegun`.
