# A validator that was cut off answered `overloaded`

> Area: load.

**Found by** an independent check of clients' histories: `history/cut-off-lane-says-overloaded`.

**How it showed.** With 1,000 payments a second in each lane, a validator that was cut off told its wallets for about a second to wait, where they should have signed for another lane.

**Cause.** A full [window](burst-accepted-and-dropped.md) counted as a sign of load. But a cut fills it too, before the lane shuts.

**Fix.** It counts only if something was acknowledged while it was full, or if it is mostly full of payments that wait for their check.

**Cost.** A burst on a link so thin that nothing is acknowledged before the lane shuts may be refused as `cut_off`, like any lane that alone is late.

**Test.** `TestAWindowThatACutHasFilledIsNoOverload` in `internal/protocol/admission`.
