# A copy of a bucket refilled a folder from an earlier save

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** In a test, the refilled folder did not know that its chain had ended.

**Cause.** Among catalogs with as many blocks, the store's time of writing decided, and a copy changes that.

**Fix.** A catalog states when it was saved. Those of the previous release do not, and rank after those that do.

**Cost.** One field, which the previous release ignores.

**Test.** `TestARefillTakesTheLatestSaveAlsoFromACopyOfTheBucket` in `internal/state/store`.
