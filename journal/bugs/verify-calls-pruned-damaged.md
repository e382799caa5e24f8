# `verify` called a sound folder damaged after its retention was raised

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-calls-pruned-damaged`.

**How it showed.** It exited with 7 at a block whose signed payments had been dropped on purpose.

**Cause.** It took the first block's sub-blocks as proof that none had been dropped, but those had been fetched again.

**Fix.** Missing sub-blocks are damage only if the folder's purpose says that it keeps all, and it has listed all that it lacks. After a raised retention the node also fetches them again.

**Cost.** None.

**Test.** `TestVerifyDoesNotCallSubBlocksDamagedThatWereDroppedOnPurpose` in `internal/cli`.
