# A frozen seed stalled an archive's fetching for 30 s

> Area: storage.

**Found by** an independent reading of the code: `operator/frozen-seed-stalls-an-archive`.

**How it showed.** A new archive fetched no history while it waited for a paused seed, although its other seed had everything.

**Cause.** The only limit was that for a whole transfer, which must allow for a thin link.

**Fix.** A seed that sends nothing for 5 s is given up, if there is another.

**Cost.** A seed that is too busy to begin its answer within 5 s is passed over too, and asked again later.

**Test.** `TestAFrozenSeedIsSoonGivenUpButNotASlowOne` in `internal/node/backfill`.
