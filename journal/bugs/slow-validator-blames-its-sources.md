# A slow validator left good sources, and then fetched nothing

> Area: load.

**Found** by an independent test of the limits. A validator that was seconds behind on a slow host stood still for about 3 s in every 10. On 60 hosts such gaps were 11% of the laggards' time.

**Cause.** The fetcher left a source that brought less than twice the chain's pace, although it was the validator's own loop that set the pace. Once it had left every neighbour, it waited over 3 s for one of them, none of which it would ask.
The source made the same mistake from its side: it took heartbeats that waited for a stalling host for a full link, and rested after each answer.

**Fix.** A source is not judged while its answers wait for the loop, or the host stalls. Nobody waits for neighbours that have all failed it. A source does not take the delay at a peer that stalls or sheds for a queue.

**Tests.** `TestASourceIsKeptWhileItsAnswersWaitForUs`, `TestNeighboursThatHaveAllFailedUsAreNotWaitedFor` and `TestAPeerThatShedsIsFedEachLockInBriefAlthoughItReadsLate`.

**Cost.** A validator that stalls stays with a source that really is slow, until that falls silent. History may queue for up to 200 ms on the way to it.
