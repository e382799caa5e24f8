# A fork's shorter side was a mere gap at a node that began from a snapshot

> Area: clients.

**Found by** an independent test of [an earlier fix](index-vouches-for-a-settled-forks-shorter-side.md): `epochs/shorter-side-is-a-mere-gap-at-a-node-from-a-snapshot`.

**How it showed.** An index and a subscriber followed a fork's losing side to seq 40, and were down while a forced restart chose the other, at 121. They came back at a current read node that had begun from a snapshot. The index listed an undone payment as final for good, and the subscriber got `ErrReset`.

**Cause.** A node saw a conflict only if the cursor was beyond the restart's base, or if it had its own hash at the cursor's lock. With neither it sent a plain `reset`.

**Fix.** Before it answers such a subscription, the node asks its upstream for the path from that seq to the restart's base. The `reset` has `conflict` unless the path begins with the cursor's hash. A subscription that comes to need this later is ended with `behind`, and resumed by its client. Only nodes can read a cursor, so this one change serves the index, its webhooks and both clients.

**Cost.** Such a subscription opens up to a second later. A subscriber from the right side gets a conflict too, in place of a gap, if [the upstream says](tills-that-resume-together-get-a-false-conflict.md) that it lacks the path and no other node carries on from its cursor.

**Test.** `TestFollowTellsAForksShorterSideFromAGapAtANodeFromASnapshot` in `client`, and `TestAnIndexOnTheShorterSideLearnsSoFromANodeThatBeganFromASnapshot` in `internal/index`.
