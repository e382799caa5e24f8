# A repeated refund or capture at `sealed` stayed undecided

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** Once the nodes had pruned it, every repeat exited with 5.

**Cause.** An index calls a payment sealed only if it is asked at that level, and the clients asked below it.

**Fix.** After `pruned`, they ask the index at the call's level.

**Cost.** None.

**Test.** `TestASealedCaptureIsRepeatedAfterTheNodesHavePrunedIt` in `client`, and the SDK's `capture.test.ts`.
