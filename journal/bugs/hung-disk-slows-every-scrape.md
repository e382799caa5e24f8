# A hung disk cost every scrape a second for each gauge

> Area: halts.

**Found by** running `disks/hung-disk-costs-no-more-than-a-death`, after an independent review had noted that it never compared with a death.

**How it showed.** A validator whose disk hung gave no metrics within the script's 2 s.

**Cause.** Each gauge that asks the disk [waited a second for it](hung-disk-hides-metrics.md), one after another, in every scrape. Since 1f57bcd4 two of them read the store.

**Fix.** They share that second, and it counts from when the disk began to keep them waiting. After it each gets 20 ms.

**Cost.** While one read takes over a second, the other gauges may give their last value too.

**Test.** `TestAScrapeWaitsForAHungDiskOnceAndNotForEachGauge` in `internal/node/daemon`.
The script keeps all its verdicts. It now also kills the same validator, and lets the hang cost at most one block and 500 ms more than that.
