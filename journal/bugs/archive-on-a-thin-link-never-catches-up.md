# After a short absence, an archive on a modest link fell ever further behind

> Area: storage.

**Found by** an independent test of [another fix](archive-lacks-its-last-second.md), which caused it: `epochs/archive-on-a-thin-link-never-catches-up`.

**How it showed.** With 30% of its link to spare, an archive that had stood still for 12 s lacked more and more signed payments.

**Cause.** The walk through its holes and the fetching of the latest partial blocks shared the link, and fetched the same. The second also threw away answers that took over 2 s.

**Fix.** The second asks for at most five partial blocks, and stands still while the walk is getting sub-blocks that are over 3 s old.

**Cost.** Until 10 s after that, the archive gets the latest signed payments a second or more late, as it used to.

**Test.** `TestOnlyOldSubBlocksThatComeAreABacklog` in `internal/node/backfill`.
