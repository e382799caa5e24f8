# An index that could write only to its own folder gave no large totals

> Area: index.

**Found by** an independent test of the operator's tools.

**How it showed.** In a chroot, the totals of 60,000 payments failed.

**Cause.** SQLite moves a sort that outgrows its cache to a temporary file, and found no folder for one.

**Fix.** Queries sort in memory. A large one takes as much memory as it took disk.

**Cost.** That memory.

**Test.** `TestALargeQueryNeedsNoTemporaryFile`.
