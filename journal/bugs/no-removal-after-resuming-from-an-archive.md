# No validator could be removed after the chain had resumed from an archive

> Area: storage.

**Found by** an independent test of the check on removals: `operator/no-removal-after-resuming-from-an-archive`.

**How it showed.** Every removal was refused with `it could lose history`, though all validators held the same.

**Cause.** All lacked the archive's last signed payments for good, and a hole that both had counted as a loss.

**Fix.** Validators also report a hash of their holes, if these are few, and the same holes do not count. The runbook's wait before an archive is bounded.

**Cost.** The report between validators is longer. The gauge still counts those blocks for good, and removing a validator that is down still needs `--allow-halt` on such a chain.

**Test.** `TestAHoleThatBothHaveDoesNotKeepAValidatorFromLeaving` in `internal/node/backfill`.
