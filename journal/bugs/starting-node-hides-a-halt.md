# A starting node hid a halt

> Area: answers.

**Found by** an independent test of upgrades, from reading the code.

**How it showed.** `kestrel_final_block_age_seconds` was under two at a node that had just started or was catching up. The manual takes that to mean that the chain runs.

**Cause.** It counted from the start, or from when the node learnt of the block.

**Fix.** A node that is not current goes by the block's slot.

**Cost.** At such a node, the figure depends on the host's clock.

**Test.** `TestAnOldBlockThatHasJustArrivedIsNotYoung`.
