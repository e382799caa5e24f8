# When all syncs suddenly slowed down, healthy proposers were deposed

> Area: halts.

**Found by** the project's own measurements of [an earlier fix](slow-syncs-depose-proposers.md). It has no script.

**How it showed.** Syncs went from no time to 350 ms, and there were up to five failovers before the chain settled.

**Cause.** The timeout for progress allows for the majority's syncs, but knows them from running averages in the heartbeats, which take seconds to rise.

**Fix.** A validator also allows at once for its own disk: for the sync that it is waiting for, and for the one that has just ended. If most disks are slow, no majority gives up. If few are, the others replace a proposer without them.

**Cost.** Availability: a validator whose own sync has just been slow gives up on a stuck but running proposer later, by at most 3.6 s. A dead or silent one is noticed as before.

**Test.** `TestSyncsThatSuddenlySlowDownDeposeNobody` in `internal/protocol/consensus`. Half of its 60 cases had failovers before, and none has now.
