# Overlapping queries made SQLite's log grow until the disk was full

> Area: index.

**Found by** an independent test of the index (`index/queries-fill-the-disk`).

**How it showed.** Three clients that kept asking for totals made the log grow by 33 MiB a second.

**Cause.** The log can start again only at a moment without readers, and nothing ever made one.

**Fix.** Above 288 MiB the index holds new queries back until the running ones have ended, and then empties the log. A reader outside the index, such as a backup, still keeps the log growing while it lasts.

**Cost.** At those moments a query waits for the slowest one that is running, which is 10 s at most. The writer waits for up to 200 ms.

**Test.** `TestOverlappingQueriesCannotKeepTheLogGrowing`.
