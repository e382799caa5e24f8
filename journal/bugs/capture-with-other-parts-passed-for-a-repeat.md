# A capture with other parts passed for a repeat

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** A capture with a tip returned the receipt of an earlier one without it.

**Cause.** A repeat was known by its reference and total alone.

**Fix.** Both libraries also compare the parts that each call named. If the receipt is pruned and no index has it, they cannot.

**Cost.** None.

**Test.** `TestACaptureWithOtherPartsIsNoRepeat` in `internal/index`, and the SDK's `capture.test.ts`.
