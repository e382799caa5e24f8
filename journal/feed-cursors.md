# A feed that keeps nothing for its subscribers

> Area: state. The feed keeps nothing for a subscriber; the cursor says it all.

A subscriber may resume at any node, also one that never saw its branch. So the cursor carries all that
matters: the last final and locked seq, eight bytes of each hash from the lock on, and a term. A node
compares that with its own chain, and either tells the next event or waits.

Telling a dead branch from a node that is merely behind takes more than the term of the last header told,
which was the first design. Three cases break it:

- The node is behind the cursor's lock and on a dead branch itself. The cursor keeps the locked hash too.
- After a revocation the subscriber moves to a node that has not heard of it, and would be shown the revoked
  partial blocks again. The cursor keeps the term that revoked them, and an older node waits.
- A third proposer brings back what the second had replaced (figure 8 of the Raft paper). The subscriber then
  holds a header of the first term, which a node of the second would revoke. So the cursor takes the latest term
  that the node knows to build on that header, not the header's own.

A property test runs three replicas through elections, stale proposers, partial catch-up, crashes, pruning and
snapshots, while one subscriber hops between them. It also compares every payment's status with a plain search.
To see whether it can fail, 13 bugs were planted, one at a time. It found 12 within 2,000 runs: nine in the first
20 runs, the rarest after 706. It missed the third case above, which now has a test of its own.

One limit remains. A node whose history no longer reaches the cursor sends a reset. It cannot know whether the
subscriber's unlocked tail survived, and a false revocation would be worse than none. After a reset a client
must ask again about whatever it held as provisional.
