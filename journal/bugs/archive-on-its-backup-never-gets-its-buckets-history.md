# An archive on its backup never got back what its bucket held

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** The only archive was restored from a backup. Blocks that validators had pruned on its word since were on no node, and soon a refill lacked them too.

**Cause.** Only an empty folder read catalogs, and then only one.

**Fix.** Once the seeds have failed on a gap, on sub-blocks or on damaged rows, the backfill takes the other catalogs for sources, and verifies their blocks like any seed's. A catalog's database names its predecessors, which are left out. A better ranking was not enough, since no one catalog need hold everything. Nor could catalogs list their ranges, since those of 0.2.0 do not.

**Cost.** Each search downloads one database for each line of catalogs. While that brings nothing, the pause doubles up to an hour.

**Test.** `TestAnArchiveOnItsBackupGetsTheRestFromItsBucket` in `internal/node/reader`.
