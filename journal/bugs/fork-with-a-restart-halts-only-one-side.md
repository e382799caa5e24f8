# A fork halted only the side that had been restarted

> Area: finality.

**Found by** an independent test of the core.

**How it showed.** Two keys of seven ran twice. The sealed side was restarted, and then the links were mended. It halted, while the other side went on and finalized the same money.

**Cause.** A node gave no evidence to one of an earlier epoch, which was to learn the later epochs first. But a node that has locked beyond a restart's base refuses that restart.

**Fix.** Such a node is given the last certificate from before the restart, which it can verify. A chain that had only gone on beyond the base still runs on, since that certificate is its own too.

**Left open.** If both sides have restarted, each compares the other's base, and one that nobody had seen locked has no certificate. With this fix, the test of that case still left both sides running.
The earlier certificate would do there too, but a call has room for one lock, and that is taken by the proof of the other epochs. A second needs a new message.

**Cost.** One certificate in such a call.

**Test.** `TestAForkHaltsBothSidesThoughTheyHaveRestartedSince` and `TestKnownIssueSidesThatHaveBothRestartedFromUnlockedBasesRunOn` in `internal/node/epochsync`.

**What was open at commit 55fcbc4c.** If both sides of a fork were restarted under an earlier release, a side does not halt when they meet if the other's restart began after an unlocked partial block. End the chain. Shown by `TestKnownIssueSidesThatHaveBothRestartedFromUnlockedBasesRunOn`.
