# A date without hyphens selected every payment, or none

> Area: index.

**Found by** an independent test of the index, as a lead. It has no script.

**How it showed.** `from=20270107` listed a payment of the day before, and `to=20270107` left it out. Both had the status 200.

**Cause.** Any number was taken for milliseconds since 1970.

**Fix.** The index refuses numbers of eight to eleven digits, which covers such dates, and seconds too.

**Cost.** Times from 1970 to 1973 must be given as dates, or as 0.

**Test.** `TestBadQueriesGetClearErrors` in internal/index.
