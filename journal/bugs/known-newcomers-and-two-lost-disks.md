# Newcomers that had never voted counted as lost disks

**Found by** the project's own reviews, and shown on real processes by `epochs/known-newcomers-and-two-lost-disks`.

**How it showed.** Four validators became seven, and two lost their disks before the newcomers had voted. All seven were in touch, and waited for their operators.

**Cause.** A newcomer's empty disk looks like that of a validator which has voted and lost it, so five of seven seemed lost.

**Fix.** A validator that remembers the epoch from its start says so in its status, for as long as it has seen only one incarnation of each newcomer, and none has voted. The first newcomer to rejoin needs more than a minority of sure witnesses, or everybody.
If too few validators are left for that besides those watchers, no newcomer has voted, and the watchers hold every lock. When all validators answer, the chain then goes on from the longest log.

The chain still waits if a validator is absent, if a newcomer has voted or been started again, or if the watchers' own processes have. A newcomer that was started again may have voted among the others, and nobody in touch could tell.

**Cost.** Protocol: one more flag in a status. The model does not have this rule.

**Test.** `TestNewcomersCountAsLostDisksOnlyIfTheyMayHaveVoted` in `internal/protocol/consensus`.
