# The scrub stopped a node at a bad sector in the database

> Area: storage.

**Found by** an independent test of damaged disks, by reading, beside the script `operator/known-bad-sector-in-a-table`.

**How it showed.** In a test, an I/O error in a block of `rows/` that nobody else needed made the store fail. A node would have exited after each start.

**Cause.** Every start begins a scrub, whose patience with errors of the machine covered only the volumes.

**Fix.** The scrub waits 10 s for the database too, and then logs the error and goes on with the next table. Such a round does not count, so `kestrel_history_checked` is 0 and the node is no holder.

**What is left.** Those rows are not mended, because nothing says which they are. Any other read of that block still stops the node.
The script shows that, and still fails: a stack trace showed that its block is one that the start itself needs. Setting the folder aside would take an error of the machine for damage, so that is left to the operator.

**Cost.** The rest of that table is not scrubbed while the error lasts.

**Test.** `TestAScrubDoesNotStopTheNodeForABadSectorInTheDatabase` in `internal/state/store`.
