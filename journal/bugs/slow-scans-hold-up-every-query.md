# One caller's slow scans held up every query

> Area: strangers.

**Found by** reading [an earlier fix](queries-fill-the-disk.md), which caused it. It has no script.

**How it showed.** In a test on SQLite, a query of 1 ms waited 7.9 s for another's of 8 s.

**Cause.** SQLite's log can start again only in a moment without readers. When it was full, the index held all new queries back until the running ones had ended, which may take 10 s.

**Fix.** In that time a new query gets 250 ms. One that needs more is broken off, and run again once the log has started again. All are held back only while the last of those brief ones end.

**Cost.** The log starts again up to 250 ms later, and a slow query that comes meanwhile wastes that much work. Slow queries still wait for each other then.

**Test.** `TestBriefQueriesPassWhileTheLogWaitsForSlowOnes`, in `internal/index/database`.
