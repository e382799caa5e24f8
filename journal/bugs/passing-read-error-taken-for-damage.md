# A passing read error was taken for damage, and cost sound rows

> Area: storage.

**Found by** an independent reading of the code. `operator/passing-read-error-taken-for-damage` shows the listing, and a test the deletions.

**How it showed.** After a few seconds of I/O errors a validator listed sound rows as damaged, and counted as no holder until it had read everything again.
After two failed reads it deleted a kept ledger, or a certificate of which a peer had no copy.

**Cause.** The list of unreadable rows did not say why a read had failed, and the scrub listed a row at its first error.

**Fix.** A row is deleted only when it is *gone*: its bytes are wrong, or it has given I/O errors for an hour, as a bad sector does. The scrub waits 10 s for an error of the machine to pass.
A row that a client's question cannot read is still listed at once, and leaves the list when it can be read.

**Cost.** The scrub finds a bad sector 10 s later. A ledger or such a certificate on one counts as missing for an hour, which a restart begins again.

**Test.** `TestAnErrorOfTheMachineCostsNoRow` and `TestAScrubWaitsForAnErrorOfTheMachineToPass` in `internal/node/backfill`, and `TestOnlyWrongBytesAndBadSectorsAreGone` in `internal/state/store`.
