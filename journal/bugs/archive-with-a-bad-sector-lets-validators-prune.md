# An archive with a bad sector in its database let validators prune

> Area: storage.

**Found by** reading the code around [that known issue](known-bad-sector-in-a-table.md). It has not been shown on real processes.

**How it showed.** In a test, an archive's scrub had to leave out rows. The archive still told validators what it held.

**Cause.** That answer left out only the rows that were listed as damaged, and these cannot be named.

**Fix.** Such an archive gives no answer until a scrub has read everything.

**Cost.** Validators that name no other archive stop pruning meanwhile, and log that.

**Test.** `TestAnArchiveWithABadSectorInItsDatabaseLetsNobodyPrune` in `internal/node/backfill`.
