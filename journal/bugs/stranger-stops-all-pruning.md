# A stranger at the archive stopped every validator's pruning

> Area: strangers.

**Found by** an independent test of [the fix that makes pruning wait](pruning-outruns-the-archive.md), which had caused it: `operator/stranger-stops-all-pruning`.

**How it showed.** One address left answers about history unread at an open archive. The validators logged `not pruning`, although the archive was complete.

**Cause.** Their question about what it holds needed one of the eight places that bound the memory for large answers.

**Fix.** That question needs no place, since its answer has 49 bytes.

**Cost.** Only the limit on connections bounds how many such questions wait. They share the pace of all others, so a flood of them could still delay an answer, until [a later fix](questions-hold-up-an-archive.md). An archive that validators name should set `relay-to`.

**Test.** `TestAnArchiveWithoutAFreePlaceStillSaysWhatItHolds` in `internal/node/backfill`.
