# A node exited after it had set a damaged table aside

> Area: storage.

**Found by** an independent test of disks: `disks/damaged-table-fails-start`.

**How it showed.** It moved the data, and then called the new empty folder damaged: `lock held by current process`.

**Cause.** A database that had reported damage was never closed.

**Fix.** It is closed unless one of its goroutines has been halted, and Pebble's own lock is no longer used.

**Cost.** None.

**Test.** `TestDamageThatStoppedANodeIsFoundByItsNextStart` in `internal/state/store`.
