# An act that skipped epochs removed the last holder of the history unchecked

> Area: storage.

**Found by** an independent test of the check on removals: `operator/overruling-act-skips-history-check`.

**How it showed.** With `--epoch 8`, the only validator that had block 1 was removed without a word.

**Cause.** The check looked only at acts for the very next epoch.

**Fix.** It looks at those for any later one.

**Cost.** None.

**Test.** `TestNoActRemovesTheLastHolderOfABlock` in `internal/node/validator`.
