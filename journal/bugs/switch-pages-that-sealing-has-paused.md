# The switch to version 3 could page that sealing had paused

> Area: answers.

**Found by** an independent test of upgrades.

**How it showed.** Until the first seal, `kestrel_unsealed_blocks` was the height of the whole chain.

**Cause.** The metric and the log counted from block 0.

**Fix.** Both count from the first block that can be sealed.

**Cost.** None that is known. It was not timed.

**Test.** `TestBlocksFromBeforeTheSwitchWaitForNoSeal`.
