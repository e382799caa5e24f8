# A hung disk hung the metrics, so its alert could not fire

> Area: halts.

**Found by** independent tests of the disks and of the operators' tools: `disks/hung-disk-hides-metrics` and `operator/hung-disk-alert-silent`.

**How it showed.** Seconds after a disk hung, every scrape timed out, and `KestrelDiskHung` never got a sample.

**Cause.** One gauge read the store, and a scrape waits for every gauge.

**Fix.** The two gauges that ask the disk wait for it for a second at most, with one read under way at a time. They then give their last value, and at least 1 for missing blocks.

**Cost.** None.

**Test.** `TestAHungDiskHoldsUpNoScrape` in `internal/node/daemon`.
