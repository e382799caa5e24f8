# A test stopped two validators whose reports its export needed

> Area: tests.

**Found by** a run of the end-to-end tests.

**How it showed.** `TestKeysThatRunTwiceSealOneHistoryWhichTheSuccessorKeeps` failed now and then, because its last export counted 3 of the 4 reports.

**Cause.** The test stops one validator on each side, and chose among equals in the order of a map. If neither had a twin, two seats of five were down, and the export was rightly refused.

**Fix.** The test always makes that choice, which failed 3 runs of 3. It then starts the first validator again, as the manual says.

**Cost.** None that is known. It was not timed.

**Test.** The same one.
