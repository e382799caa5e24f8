# One seed could take every split of a gap, and hide the blocks under a hole

**Found by** following up the limits of [splitting](blocks-under-a-lost-one.md), in a test on the virtual clock. It has not been shown on real processes.

**How it showed.** An honest seed had the first blocks, and then a long hole. A hostile seed offered one header after another within that hole, and no blocks. The archive never got the first blocks, and went on reporting them missing.

**Cause.** A gap was split at the first offer, and a history of 32 spans is split no further.

**Fix.** When one source makes an offer, every seed is asked, and the gap is split at each one's.

**What is left.** A hostile seed can still use up the spans while the honest one is down. That hides only what lies under a hole which no honest source can fill. Reusing empty spans would not cure it, since the seed could put one true block in each.
A follower is no source, and cannot do this.

**Cost.** One more question to each seed for each split.

**Test.** `TestASeedThatSplitsCannotHideWhatAnotherHasUnderAHole` and `TestASeedThatUsesUpTheSpansCannotKeepHistoryFromComing` in `internal/node/backfill`. `TestKnownIssueASeedUsesUpTheSpansWhileAnotherIsDown` shows what is left.
