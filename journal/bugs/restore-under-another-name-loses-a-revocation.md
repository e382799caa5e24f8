# A restore under another name lost a revocation

> Area: index.

**Found by** an independent reading of [an earlier fix](restore-loses-a-revocation.md).

**How it showed.** In a test that restores a backup to another location, a revoked payment stayed `payment.received` at the shop.

**Cause.** The `.announced-` file is named by the database's location, because several indexes may share a token file. The restored index looked only for its new name.

**Fix.** At its start an index reads all such files of its token file, and writes only its own. Endpoints' ids are random, so it revokes nothing for an unrelated index.
It skips the others' lines that are over a day older than its database's final time. Nobody clears an abandoned file, and each start would otherwise repeat its revocations once their messages had been deleted.

**Limit.** If the token's folder is read-only, the file is beside SQLite's, and must move with it to another folder.

**Cost.** One listing of a folder at the start.

**Test.** `TestARestoreUnderAnotherNameLosesNoRevocation`.
