# Validators cannot be upgraded one at a time from an earlier build

> Area: halts.

**Still open.** Only the documents were mended.

**Found by** an independent test of the operators' tools: `operator/rolling-upgrade-never-links`.

**How it shows.** The first validator that gets the new build never links to the others, so the runbook's wait for it never ends. Of four, upgrading the second halts the chain until the third is done. Nothing is lost.

**Cause.** Validators link only if their peers' versions are equal. Fixes have raised that from 7 at 4e16650 to 11 at c6bd9ba, and since to 12.
The [policy](../../docs/releases.md#compatibility) that a release works with the one before has not begun, but the known issues advised upgrading one at a time all the same.

**Why it stays.** A cure would keep a second encoding of the statuses for builds that were never released, and would let those vote beside the new one with the faults that it mends.

**What to do.** Stop all validators together, and start them again within 15 s. The changelog, the runbook and the known issues now say so.

**Test.** The script, which is expected to fail.
