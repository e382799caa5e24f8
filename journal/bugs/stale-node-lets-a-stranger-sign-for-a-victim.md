# A stale node let a stranger sign in another's name

> Area: strangers.

**Found by** reading a change that was not yet released, and then tried on real processes.

**How it showed.** A read node heard its upstream 1.5 s late. A stranger sent it 200 purchases that named a victim as the payer, signed with a key of its own. All 200 entered the chain, and the victim's subscription got them as void receipts.
By reading, admission also counts them as the victim's, which in an overload makes it a bulk payer. No money moved.

**Cause.** A node that was not current [left a key to execution](../refusals-on-slow-hosts.md#keys-that-were-just-added), on the ground that a stranger gets a place in a block anyway. But that place is in the stranger's own name.

**Fix.** Such a node answers `behind` again, as in 0.4.0. Nothing that it holds tells a new key from a stranger's.
We did not move the check to the lane, since a lane that lags behind the node that was asked would deny more new keys.

**Cost.** A new key's purchase at a node that trails is sent again elsewhere. On slow hosts that was about 300 sends in a million, which fails the strict check of a retail run there.

**Test.** `TestANodeThatTrailsNeitherDeniesANewKeyNorPassesAStrangers`.

**Beside it,** by reading, a stale node called an act unauthorized for good, although it may have missed its signers' appointment. That is `behind` too: `TestAStaleNodeDoubtsWhoMaySignAnAct`.
