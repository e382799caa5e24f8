# `verify` called the losing side's sound folder false

> Area: storage.

**Found by** an independent test of forks and restarts: `epochs/verify-calls-the-losing-side-false`.

**How it showed.** After a restart had settled a fork, `verify` exited with 7 on the only record of the undone payments.

**Cause.** That side was shorter than the chosen one, and dated later. Its node had been removed, and did not know that it was abandoned, so its blocks were held against the restart's epochs.

**Fix.** A folder whose lock a later epoch rules out is verified by the epochs of its own branch. `verify` now says of every such folder that it is abandoned.

**Cost.** None.

**Test.** `TestASideThatARestartLeftOutVerifiesAndIsCalledAbandoned` in `internal/node/verify`.
