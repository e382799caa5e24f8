# A standby host hid a lost majority

> Area: finality.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** Three hosts of four were lost. One validator came back on [a standby](standby-host-seals-a-second-side.md), where it had once waited before its act. `resume` went on with three empty disks, and sealed money was sealed again. Nobody lied.

**Cause.** An unreleased fix for [restarted newcomers](known-newcomers-and-two-lost-disks.md) did not count an empty disk as lost if its host was older than the seat. But the seat's real disk was on another host.

**Fix.** That rule is gone.

**Cost.** Newcomers that restart before their first vote again count as lost disks.

**Test.** `TestAStandbyHostCountsAsALostDisk`.
