# A validator with a folder from before a settled fork took the losing side from a read node

> Area: finality.

**Found by** an independent test of [a fix](no-handback-below-the-settled-seq.md), before any release: `epochs/laggard-takes-the-losing-side-from-a-read-node`.

**How it showed.** A majority was in touch before the chosen side's validator had started. The rejected side then ran as the chain.

**Cause.** Any folder that had not been emptied was taken to tell the sides apart, but their common past joins both.

**Fix.** Below the settled seq, no validator takes blocks back unless all are in touch, and none holds more. That was not enough, and [another rule](losing-read-node-outruns-the-chosen-in-a-handback.md) has replaced it.

**Cost.** If one is gone for good, such blocks cannot come back. `disk trust` refuses, and names the read node.

**Test.** `TestALaggardFromBeforeASettlementTakesNoBlocksFromAReadNode` in `internal/node/validator`.
