# A validator that returned from a cut gave its read node no time

> Area: finality.

**Found by** an independent test of the fixes to rejoining: `epochs/returning-validator-gives-its-read-node-no-time`.

**How it showed.** Three disks of four were lost, and one was replaced with a backup. The fourth validator met that one, was cut off for 9 s, and returned. The chain resumed at once, without a final payment on a read node that linked 2.5 s later.

**Cause.** [The cure for flapping links](flapping-link-keeps-sound-disks-empty.md) added a peer's time in touch up across breaks of any length. But its read nodes must link again after a long one.

**Fix.** After a break of over 2 s the time begins at 0.

**Cost.** Old copies and `disk trust` wait 6 s after each such break, as they did before that cure.

**Test.** `TestAFlappingLinkOnlyHoldsUpTheWaitForAPeersReadNodes` in `internal/node/validator`.
A known copy now needs an order, so the script gives that at once, before the read node is in reach. The read node is cut off from the fourth validator too, which would otherwise remember its lock.
