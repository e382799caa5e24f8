# The scrub could wait at a bad sector for ever

> Area: storage.

**Found by** an independent test of [an earlier fix](scrub-stops-the-node-at-a-bad-sector.md), with the script `operator/scrub-never-reports-a-bad-sector`.

**How it showed.** With a lasting I/O error just after the end of a table that grows, the node logged nothing, and no later table was scrubbed.

**Cause.** The scrub reads 256 rows ahead, and dropped them all at an error. Every few seconds new rows made that read end before the bad block, and the success began the 10 s of patience anew.

**Fix.** It uses the rows before the error, and so stays right at it.

**Cost.** None known.

**Test.** `TestAScrubReportsABadSectorBehindATableThatGrows` in `internal/state/store`.
