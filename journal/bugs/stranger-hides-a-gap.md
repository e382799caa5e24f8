# One stranger kept tills from hearing of their gap

> Area: strangers.

**Found by** an independent test of the clients (`clients/stranger-hides-a-gap`). It came with [an earlier fix](shorter-side-is-a-mere-gap-without-a-restart.md).

**How it showed.** 30 tills resumed from an old cursor at a current read node that had begun from a snapshot. One address sent it batches of `kestrel_epochs` with `kept_in`.
After 16 s, 11 to 21 tills had neither events nor a reset, and said that no current node was in reach.

**Cause.** Such a cursor is checked with the upstream. The node had four places for all its questions, and whoever came first took them.

**Fix.** Paths and sub-blocks each have places of their own, of which a source may take only some, and callers wait for them in order. Evidence needs none, since one question serves all who ask.
An upstream that says `rate_limited`, or a later try that runs out of time, now counts as busy. Before, the cursor then went unchecked.

**Cost.** A read node may have 21 questions open, where it had 4. One source fetches 3 blocks' sub-blocks at once, and not 4. Callers behind one proxy still share their places.

**Test.** `TestOneCallerCannotTakeAllQuestionsToTheUpstream` in `internal/node/reader`, and two cases of `TestFollowTellsAForksShorterSideFromAGapWhereNoRestartHasBegun` in `client`.
