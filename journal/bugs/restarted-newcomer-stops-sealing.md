# A newcomer that restarted before its first vote did not seal

**Found by** an independent test of the core.

**How it showed.** Of four validators one was dead. A fifth was added, and restarted just after the act. It voted but never pledged, so nothing was sealed.

**Cause.** Only a process that was older than its seat knew that its key had signed nothing. The next one looked like a rebuilt host.

**Fix.** While a host has no note, that file says since when it has held the key, by the kernel's clock and boot id. If the seat is younger, the key has nothing to forget. The first note overwrites that, and `disk retire` clears it.
A plain mark for "has signed nothing" would not do, since a rebuilt host also waits with only the genesis. Nor would the wall clock, which may be wrong.

**Cost.** None. A reboot in that moment still counts as a new host.

**Test.** `TestARestartedNewcomerSealsBesideADeadValidatorIfItKeptItsRecord`.
