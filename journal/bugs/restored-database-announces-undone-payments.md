# A database restored under a running index announced an undone payment

> Area: index.

**Found by** an independent test of the index: `clients/restored-database-announces-undone-payments`.

**How it showed.** After a forced restart the operator gave the index a new database, and then restored a backup under it to get the endpoints back. The index sent a final webhook for an undone payment, and said `conflict` just afterwards.

**Cause.** A node's confirmation was about the index, and not about its rows, so it outlived them. Couriers also read the database on their own timers, before the writer had noticed the restore.

**Fix.** A new writer that finds another head ends the confirmation. The statement that reads messages also checks that the database holds the writer's head, by its hash, and takes none from beyond that.

**Cost.** One lookup by key for each read of messages. After a restore, webhooks wait for the first event from a current node.

**Test.** `TestRowsThatAreRestoredUnderARunningIndexWaitForANodeToConfirmThem`, in `internal/index`.
