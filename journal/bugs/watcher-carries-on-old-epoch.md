# A rule that spared a wait for newcomers let two chains run

> Area: finality.

**Found by** an independent test of the fixes to rejoining (`epochs/watcher-carries-on-old-epoch` and `epochs/watcher-misses-newcomers-vote`).

**How it showed.** With two disks of five lost, three validators carried on an epoch that had ended, and the same money was final twice. In the second script a final payment was undone after most disks were lost, where the chain should have waited.

**Cause.** [The rule](known-newcomers-and-two-lost-disks.md) took a validator's word that no newcomer had voted. But a validator that is cut off misses such a vote, and `disk trust` lets a newcomer vote without any witness.

**Fix.** The rule is gone.

**Cost.** Availability: the chain waits for its operators again if disks are lost before the newcomers of a change have voted.

**Test.** `TestNewcomersCountAsLostDisks` in `internal/protocol/consensus`, and both scripts.
