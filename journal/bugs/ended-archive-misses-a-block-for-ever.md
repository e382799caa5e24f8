# An ended chain's archive said for ever that a block was missing

> Area: storage.

**Found by** an independent reading of the storage code.

**How it showed.** `kestrel_missing_blocks` stayed at 1, so the steps for replacing its disk never ended.

**Cause.** A node that is not current cannot know where its chain ends, and an ended chain's node is never current.

**Fix.** It knows that once it has locked its successor's base.

**Cost.** None.

**Test.** `TestAnEndedChainsNodeLacksNothingOnceItHasItsSuccessorsBase` in `internal/node/daemon`.
