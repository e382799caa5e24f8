# After a cold start, a change that had taken effect was called refused

> Area: answers.

**Found by** an independent test of the operators' tools.

**How it showed.** For 15 minutes, `act submit` exited with 3 and said that the act stayed valid.

**Cause.** A validator checked the freeze before the lane had checked the act's version.

**Fix.** Its own reasons to refuse a change apply only to one that has the current version and is within its deadline.

**Cost.** None that is known. It was not timed.

**Test.** `TestTheFreezeDoesNotHideThatAChangeHasTakenEffect`.
