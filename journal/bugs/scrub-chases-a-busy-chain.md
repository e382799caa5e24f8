# The search for damage could chase a busy chain for ever

> Area: storage.

**Found by** a review of the fixes that make a node read its history back before it [vouches for it](restarted-archive-vouches-unread.md). It has no script, and was not seen on real processes.

**How it showed.** In a test of the store, a scrub never left a table that grew faster than it read. A busy node takes ten steps a second, each of about 1 MiB or at most 64 rows of history.
A chain that appends more than that to one table, for as long as the node is busy, would keep it from counting as a holder. A removal, or the pruning that waits for an archive, would wait as long.

**Cause.** A scrub read each table until it found no more rows.

**Fix.** In a table of history it stops at what was the last row when it came there. The later rows are newer than the scrub, like those that are written once it has passed, and the next one reads them.

**Cost.** None that is known. A busy node still reads slowly, so with a long history that wait is long.

**Test.** `TestAScrubEndsThoughTheChainWritesFasterThanItReads` in `internal/state/store`.
