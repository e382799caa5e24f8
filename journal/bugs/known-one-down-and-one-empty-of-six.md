# Six validators wait although only one is down

> Area: halts.

This is [a known issue](../../docs/known-issues.md#halts), and part of the cost of [an earlier fix](moved-disk-is-a-witness.md). `epochs/known-one-down-and-one-empty-of-six` shows it.

**Found by** an independent test of that fix.

**How it shows.** Of six validators one is down. Together, one loses its disk, one reboots, and one's process restarts. The chain stands still until `disk trust` on the rebooted one. Nothing is lost. 7ed8af3f resumed by itself.

**Cause.** The restarted one may have moved and come back, so it counts only among a majority that is sure. Only three are. The rule allows for a whole minority of old disks besides those that are known to be empty.

**A cure was tried, and undone.** It counted an empty disk as an unproven one whenever half of the validators were sure. That ended the wait, and lost nothing in thousands of simulated runs, or in 48 on real processes, while only a minority of the disks was bad.
But with half of them bad it undid final payments where the chain had waited: [after one order](order-lets-copies-pass-over-a-flapping-validator.md), and [beside a known copy](copy-and-moved-disk-resume-past-a-read-node.md).
A known copy calls itself empty, so no peer can tell it from the empty disk that the cure relies on. An order ends the wait, and nothing ends a loss, so the wait stays.

**Test.** The script, which is expected to fail. `TestOneOldAndOneEmptyDiskOfSixUndoNothing` in `internal/protocol/consensus` guards any later cure.

## What no cure can change

With two absent, these histories of six validators look alike to 0, 3, 4 and 5. In both, 4 and 5 have been cut off for some seconds, and now 1 and 2 are out of reach.

1. The process of 0 restarts, and 3 reboots.
2. A backup of 3 is taken. Then 0 moves to another host, and finalizes a payment with 1, 2 and 3. It comes back to its first host within 15 s, and 3 is restored.

In the second only two disks are old, and going on undoes the payment. So they must wait in the first too: `TestKnownIssueHalfOfTheValidatorsWaitIfOneOfThemHasRestarted`.

**Since then,** [anchors](../anchors.md#what-became-of-the-known-issues) have cured what was left open, and its test asserts the cure under another name.
