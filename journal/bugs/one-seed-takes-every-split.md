# One seed could take every split of a gap, and hide the blocks under a hole

> Area: strangers.

**Found by** following up the limits of [splitting](blocks-under-a-lost-one.md), in a test on the virtual clock. It has not been shown on real processes.

**How it showed.** An honest seed had the first blocks, and then a long hole. A hostile seed offered one header after another within that hole, and no blocks. The archive never got the first blocks, and went on reporting them missing.

**Cause.** A gap was split at the first offer, and a history of 32 spans is split no further.

**Fix.** When one source makes an offer, every seed is asked, and the gap is split at each one's.
That still let a seed use up the spans while the honest ones were down. So a source gets another split only while it has fewer than are left.

The count is saved, since at first about five starts used up the spans all the same.

**What is left.** Five hostile seeds can still use them up. That hides only what lies under a hole which no honest source can fill, and a new archive gets it.
A follower is no source, and cannot do this.

**Cost.** One more question to each seed for each split. Between two starts, a single source can lead past half as many holes.

**Test.** `TestASeedThatSplitsCannotHideWhatAnotherHasUnderAHole`, `TestASeedCannotUseUpTheSpansWhileAnotherIsDown` and `TestASeedThatUsesUpTheSpansCannotKeepHistoryFromComing` in `internal/node/backfill`.
`TestASeedCannotUseUpTheSpansOverManyStartsWhileAnotherIsDown` covers the saved count.
`TestKnownIssueFiveSeedsUseUpTheSpans` shows what is left.

**What was open at commit 55fcbc4c.** Five or more hostile seeds can keep an archive from fetching the blocks below a hole that no honest seed can fill. It reports them as missing. Shown by `TestKnownIssueFiveSeedsUseUpTheSpans`.
