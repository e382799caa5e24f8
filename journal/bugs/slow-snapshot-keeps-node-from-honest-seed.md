# A slow snapshot kept a read node from its honest seed

> Area: halts.

**Found by** an independent test of [an earlier fix](slow-snapshot-never-ends.md) (`readers/slow-snapshot-keeps-node-from-honest-seed`).

**How it showed.** Near nodes passed on a true snapshot at 24 KiB a second, while an honest seed had room. Ten nodes took 12 to over 60 s to turn to that seed, against a promise of about 20.

**Cause.** A node blamed its own link unless it had a link to a quicker seed just then. That link had been pruned, and the slow snapshot counted as progress, so the node dialled only once in up to 45 s.

**Fix.** A node that is overdue, and whose snapshot is slow, keeps dialling the seeds that have not been slow. All ten now took 22 to 24 s: a turn for the hostile seed, and one for its addresses.

**Cost.** A dial about every two seconds, while a slow snapshot loads and a seed is down.

**Test.** `TestASlowSnapshotDoesNotKeepANodeFromASeedThatItHasNoLinkTo`.
