# A folder that had been mended was set aside at the next start

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/mended-folder-is-set-aside`.

**How it showed.** A volume was cut short under a running validator, which fetched those rows again and counted as a holder. Its next start moved everything to `damaged-*`, and `verify` called the folder damaged.

**Cause.** A start compared each file with its recorded size, whether or not any row still pointed there.

**Fix.** A volume that is short or missing is damage only if a row points into the part that is gone. If none does, the start records the new size.

**Cost.** That one start reads all the pointers of the volume's tables.

**Test.** `TestAVolumeThatWasCutOrRemovedIsNoDamageOnceItsRowsAreWrittenAgain` in `internal/state/store`.
