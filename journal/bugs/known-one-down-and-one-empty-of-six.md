# Six validators wait although only one is down

This is [a known issue](../../docs/known-issues.md#halts), and part of the cost of [an earlier fix](moved-disk-is-a-witness.md). `epochs/known-one-down-and-one-empty-of-six` shows it.

**Found by** an independent test of that fix.

**How it shows.** Of six validators one is down. Together, one loses its disk, one reboots, and one's process restarts. The chain stands still until `disk trust` on the rebooted one. Nothing is lost. 7ed8af3f resumed by itself.

**Cause.** The restarted one may have moved and come back, so it counts only among a majority that is sure. Only three are. The rule allows for a whole minority of old disks besides those that are known to be empty.

**A cure has not been tried.** Counting the empty disks against that minority would end the wait. But three validators, with one down, one empty and one on a backup, would then resume from the backup, where they now wait.
A narrower cure would ask the rebooted one whether it has seen a stand-in, which it [may now keep to itself](old-disks-guess-costs-a-proof.md).

**Test.** The script, which is expected to fail.
