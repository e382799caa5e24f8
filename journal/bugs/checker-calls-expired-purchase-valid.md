# The checker took a stale node's refusal of an expired purchase for a violation

> Area: tests.

**Found by** a run of `bench` with 40 validators at many times their capacity. It has no script: any run whose generator lags by more than a purchase's life shows it.

**How it showed.** Up to 12,434 times in a run, "a valid payment was turned away, without a fault". The purchases had expired before they were sent.

**Cause.** A stale node answers `behind` in place of `expired`, since it may have missed the receipt. The checker knew only the second word.

**Fix.** It allows `behind` for exactly the sends for which it allows `expired`.

**Cost.** None.

**Test.** Two cases of `TestWrongClocksExcuseNothing` in `internal/lab/check`.
