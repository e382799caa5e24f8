# One damaged signed payment kept a laggard out, and so halted a majority

> Area: storage.

**Found by** an independent test of the mending of history: `operator/damaged-body-keeps-a-laggard-out`.

**How it showed.** A laggard that the majority needed caught up as far as the damaged partial block, and stayed there.

**Cause.** A whole and a brief partial block are both read from the row of its sub-blocks, and only those that were listed as lacking were sent bare.

**Fix.** One whose sub-blocks are damaged is sent bare, and one whose receipts are damaged is sent whole.

**Cost.** None.

**Test.** `TestHistoryIsServedPastADamagedRowInWhicheverFormIsSound` in `internal/protocol/catchup`.
