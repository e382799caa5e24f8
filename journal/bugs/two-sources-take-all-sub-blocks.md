# Two sources could keep a third from a far upstream's sub-blocks

> Area: strangers.

**Found by** reading [an earlier fix](stranger-hides-a-gap.md). It has no script, and was shown only on a network in memory.

**How it showed.** Two addresses kept a read node's four places for sub-blocks taken, and each fetch took a second. A third address got `overloaded`.

**Cause.** The line for those places is served in order, but a caller waited in it for only 250 ms. That is a quarter of the time for a path, and a question for sub-blocks has five times as long.

**Fix.** It waits for a quarter of its own time, 1.25 s.

**Cost.** Such a refusal comes a second later. Slower fetches, or more addresses, can still cause it: a client that needs sub-blocks should ask an archive.

**Test.** `TestTwoCallersCannotKeepAThirdFromAFarUpstreamsSubBlocks` in `internal/node/reader`.
