# A flipped bit in an archive's manifest spoilt every later save

> Area: storage.

**Found by** an independent test of the operator's tools.

**How it showed.** The archive went on saving and vouching, and the validator pruned. At the archive's next start, neither its folder nor any later catalog could be opened, so those final blocks were on no node. After a day it had also deleted the last sound catalogs.

**Cause.** A running database never reads its manifest or logs again. A save uploaded those files unchecked, and vouched from the running database. And a folder that was set aside was searched only if its database opened.

**Fix.** A save opens the captured files as a start would, requires every synced batch, and checks each block of a table that it uploads. If that fails, it flushes the running database, which replaces the logs. If it fails again, the archive exits, and refills from the save before.
At first it also checked a table that was still being written, and an independent test of this fix had a sound archive exit in a slow flush. It now goes by the manifest (`TestATableThatIsStillBeingWrittenIsNoDamage`).
A folder that was set aside is read without its manifest if need be: its logs are replayed into memory, past any damage, and its tables are searched one by one. That also covers validators, and archives without a bucket, which flush before they vouch for a block that is only in the log.

**Cost.** Each save replays the logs in memory, and reads its new tables once more. A flipped bit in a log loses each batch that touches the rest of that 32 KB block, if no other copy has them. Nothing is on a payment's path.

**Test.** `TestARowThatWasReadBackOutlivesTheLog`, `TestADatabaseThatIsDamagedOnTheDiskIsNotSaved` and `TestAFolderThatWasSetAsideIsReadWithoutASoundDatabase` in `internal/state/store`.
