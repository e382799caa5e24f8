# A newcomer that had waited on a backup did not seal

> Area: halts.

**Found by** an independent test of the fixes to sealing and recovery.

**How it showed.** Beside a dead validator, adding it stopped the sealing.

**Cause.** [Taking back a rule](standby-host-seals-a-second-side.md) made a key new only on an empty disk.

**Fix.** A process that is older than its seat has a new key on any disk.

**Cost.** None.

**Test.** `TestANewcomerThatWaitedOnABackupIsNew`.
