# A node that was new, or catching up, replayed half a minute at its start

> Area: load.

**Found by** power cuts on 60 hosts, 35 s into a load of 100,000 payments a second.

**How it showed.** Half of the read nodes answered within 0.5 s, and the slowest after 4.3 and 6.4 s.

**Cause.** [Increments](../increments.md) need a checkpoint to follow. A read node's first waited for a payment for every four accounts, and then for its phase, which is up to 30 s more. A validator's waited for its phase.
A node that was catching up saved no increments at all, so as not to hold up its merges.

**Fix.** A node saves its first checkpoint as soon as it has 10,000 accounts or payments. With a large genesis that is at its first block, usually before any load.
One that is catching up saves an increment for every 200,000 payments.
Two read nodes with 2 million accounts were killed after 20 s at 12,000 retail payments a second. On four shared cores, in one run each, they answered after 5.4 and 5.7 s before, and after 1.7 and 2.0 since.

**Cost.** One more checkpoint, which the validators of a new chain all write at once. Catching up now gathers increments, which takes a live node 0.2 µs a payment. We did not measure it there.

**Test.** `TestANewNodeDoesNotWaitForItsPhaseToBoundItsReplay` and `TestANodeThatIsCatchingUpBoundsItsReplay` in `internal/state/replica`. They replayed 15 of 15 and 150 of 150 payments before.
