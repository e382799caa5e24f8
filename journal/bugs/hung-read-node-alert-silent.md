# `KestrelDiskHung` could not fire for a read node or an archive

> Area: halts.

**Found by** an independent test of the operator's tools: `operator/hung-read-node-alert-silent`.

**How it showed.** Their disks hung, and no scrape had `kestrel_disk_latest_sync_seconds`.

**Cause.** Only validators timed their syncs for that gauge, and a plain read node hardly ever synced.

**Fix.** Every read node syncs each 5 s, apart from its writer, and times that as a validator does.

**Cost.** One more sync each 5 s, which nothing waits for. The alert comes up to 5 s later than for a validator.

**Test.** `TestEveryReadNodeTimesItsSyncs` in `internal/node/reader`. Only the script hangs a disk.
