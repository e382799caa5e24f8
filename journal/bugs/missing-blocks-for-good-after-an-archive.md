# After resuming from an archive, `kestrel_missing_blocks` never returned to 0

> Area: storage.

**Found by** an independent test of the check on removals: `operator/missing-blocks-for-good-after-an-archive` shows it.

**How it showed.** The runbook's waits never ended, an alert fired for good, and a validator that was down could not be removed.

**Cause.** The gauge counted the archive's last signed payments, which nobody has, like those that are still to be fetched.

**Fix.** Once every validator has reported the same few holes, these count in `kestrel_lost_blocks` instead. Archives and later validators take that word from any validator, if they have just those holes. All keep asking for them.

**Cost.** The report between validators is longer. The payments themselves stay lost.

**Test.** `TestWhatEveryValidatorLacksIsLostUntilAnArchiveHasIt` in `internal/node/backfill`.
