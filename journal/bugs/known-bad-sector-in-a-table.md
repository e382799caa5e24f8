# A bad sector in the database stops a node again and again

> Area: storage.

**Since fixed,** by [asking who needs the data](../giving-up-a-copy.md). What follows is the first attempt.

**Found by** an independent test of damaged disks: `operator/known-bad-sector-in-a-table`.

**How it shows.** One block of a table in `rows/` gives an I/O error. The node exits whenever a start, a compaction or a client's question reads it.

**Cause.** The only way to go on without a block of the database is to set the whole folder aside. A node does that for wrong bytes, but not for an error of the machine.

**What we tried.** With an I/O error counted as damage, the sweep of damaged files fails in its cases of failed reads, which pass later. That brings back [a worse bug](read-error-taken-for-damage.md):
a passing error on most validators halts the chain until their operators put the folders back. Until it passes, such an error looks just like a bad sector, so any count of starts or minutes only chooses which of the two is mistaken.
We also weighed listing the row, as for a volume. That covers only some tables, and writing the row again leads to a compaction of the bad table, after which the node could not run at all.

**Test.** `TestAValidatorGetsPastABadSectorUnlessItsDataIsNeeded` and its twin for read nodes, in `internal/node/validator`.
