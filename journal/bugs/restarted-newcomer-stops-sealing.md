# A newcomer that restarted before its first vote did not seal

> Area: halts.

**Found by** an independent test of the core.

**How it showed.** Of four validators one was dead. A fifth was added, and restarted just after the act. It voted but never pledged, so nothing was sealed.

**Cause.** Only a process that was older than its seat knew that its key had signed nothing. The next one looked like a rebuilt host.

**The fix was unsafe.** A host without a note recorded since when it had held the key, by the kernel's clock and boot id. If the seat was younger, the key counted as new. That [sealed the same money twice](standby-host-seals-a-second-side.md).

**Still open,** since that was taken back. Sealing resumes when the dead validator returns.

**Test.** `TestKnownIssueARestartedNewcomerBesideADeadValidatorPausesSealing`.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
