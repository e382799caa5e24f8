# An index 440 ms from its node called itself stale

> Area: index.

**Found by** a review of [an earlier fix](far-index-hides-provisional-payments.md), which left it open: `clients/known-far-index-is-stale`.

**How it showed.** With a round trip of 440 ms and no fault, questions at the level `provisional` got `behind`.

**Cause.** The index dates each answer from its question, and asked every 100 ms. So the lag that it could vouch for reached 540 ms, and it allows itself 500.

**Fix.** It asks a far node more often: three times in what the round trip leaves of the 500 ms, and at most every 20 ms.

**Cost.** A node that is 200 to 480 ms away gets up to 50 questions a second, where it got ten. A silent one can have 25 waiting, where it had five.

**What remains.** Beyond that no fix is possible: `clients/known-index-half-a-second-away`. An index whose node's messages take the whole round trip, and whose own take no time, sees exactly what one on a symmetric path sees.
It really is over 500 ms behind, and must not show provisional payments. Only trusted clocks on both sides could tell the two apart.

**Test.** `TestAnIndexFarFromItsNodeStaysCurrent` in internal/index, at 470 ms.

**What was open at commit 55fcbc4c.** An index whose round trip to its nodes is 480 ms or more calls itself stale, and refuses questions at `provisional`. Shown by `TestKnownIssueAnIndexHalfASecondAwayIsStaleAtProvisional`.
