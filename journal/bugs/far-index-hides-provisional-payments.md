# An index 200 ms from its node called itself stale

> Area: index.

**Found by** an independent test of the clients: `clients/far-index-hides-provisional-payments`.

**How it showed.** With a round trip of 280 ms and no fault, 84 of 200 questions at the level `provisional` got `behind`.

**Cause.** The index asked its node again only 100 ms after an answer, and dates each answer from its question. So the lag that it measured reached two round trips and 100 ms.

**Fix.** It asks every 100 ms, with up to five questions under way.

**Cost.** A far node gets ten questions a second, as a near one does. From a round trip of about 400 ms the index still cannot know that it is within 500 ms, and says `stale`.

**Test.** `TestAnIndexFarFromItsNodeStaysCurrent` in internal/index.
