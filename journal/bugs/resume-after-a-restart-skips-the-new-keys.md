# After a restart, `resume` went on without the only validator that had the final payments

> Area: finality.

**Found by** an independent test of the fixes.

**How it showed.** The two kept validators came back from images of just after the restart. `resume` did not wait for the third, which had a new key.

**Cause.** [An earlier fix](restart-waits-for-every-new-key.md) took the rounds on unproven disks as proof that the epoch had not begun.

**Fix.** Only the processes that consented know that, and they still begin by themselves. An operator's order waits for all, unless it states that the new keys never ran. No disk can show that, and to refuse always would end a chain for one wrong key and a reboot.

**Cost.** Such an order waits for the new keys, or needs one more flag.

**Test.** `TestARestartBeginsAlthoughItsNewKeyNeverRuns`.
