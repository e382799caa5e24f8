# After a slow snapshot a read node changed seed, and was sent another

> Area: halts.

**Found by** an independent test of read nodes on thin links: `readers/next-seed-sends-another-snapshot`.

**How it showed.** A node with two honest seeds, on a link over which a snapshot took 45 s, loaded one from each in turn and never became current.

**Cause.** The download used up its source's turns, so the node moved just after it. The rule that history follows a snapshot was kept by the sender, for one link.

**Fix.** The follower tells each upstream how many more partial blocks a snapshot must save: twice as many as were made while its last one loaded. It forgets that once it is current.

**Cost.** The relay stream has version 7. A neighbour that sends a true but old snapshot slowly can make the node replay twice that time of history, where a newer snapshot would have been quicker.

**Test.** `TestASlowSnapshotIsNotFollowedByAnotherFromTheNextUpstream` in `internal/node/relay`.
