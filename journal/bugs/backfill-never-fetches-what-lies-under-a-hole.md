# Sub-blocks just under a hole in the history were never fetched

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/backfill-never-fetches-what-lies-under-a-hole`.

**How it showed.** After a chain had resumed from an archive's folder, the other validators lacked two blocks' signed payments for good, and the one that held them could not be removed.

**Cause.** The backfill leaps over what no source has. Every pass made the same leaps, so it never asked for what lay between a hole and the landing place.

**Fix.** A second walk follows each pass. It leaves nothing out, and goes on where it last stopped.

**Cost.** While there is a hole that nobody can fill, a pass makes up to twice as many useless requests, with a pause after each. Under a long hole the second walk arrives late.

**Test.** `TestWhatLiesUnderAHoleIsFetched` in internal/node/backfill.
