# An older backup of the endpoints could not be loaded

> Area: index.

**Found by** an independent test of the fixes to the index (`clients/older-backup-of-endpoints-cannot-be-loaded`).

**How it showed.** SQLite refused the dump for its number of columns.

**Cause.** [Another fix](new-endpoint-deaf-after-a-forced-restart.md) had added a column to the one table that operators back up.

**Fix.** The column is in `backlogs`, and `endpoints` keeps its first shape. It may be loaded before the schema exists, too.

**Cost.** None.

**Test.** `TestTheFirstShapeOfTheEndpointsLoadsInEitherOrder`.
