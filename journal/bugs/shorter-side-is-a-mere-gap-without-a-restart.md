# A fork's losing side was a mere gap unless a restart had begun

> Area: clients.

**Found by** a review of [an earlier fix](shorter-side-is-a-mere-gap-at-a-node-from-a-snapshot.md), which left it open. It has no script.

**How it showed.** A subscriber from the losing side resumed at a node that had begun from a snapshot. It got `ErrReset` while the restart had yet to begin, and for good if the fork was settled by `forks-settled-through`.

**Cause.** A node that lacked the hash at a cursor's lock asked its upstream only about the base of a forced restart that had begun.

**Fix.** It always asks, and without a restart asks for the path to its own latest lock. A path from another hash is a conflict.
Having no path counts as one only if the node has halted on a fork, or holds a forced restart that the chain has not outrun. Until that restart begins the node is stale, so its clients get stale heartbeats, and neither a gap nor a conflict.

**Cost.** `kestrel_epochs` has the parameter `kept_in`. A subscription with such a gap opens a round trip later, or up to a second, and is refused as `overloaded` while it gets no [turn to ask](stranger-hides-a-gap.md).
One that was waiting when the node loaded its snapshot is ended with `behind`, and resumed by its client.

**What remains.** If the node knows of no fork and gets no path, it reports a gap. Take two histories: in one the cursor's hash is on the node's chain, and in the other it is on a side that was settled away.
The node has the same snapshot in both, and its upstream says the same. Calling both a conflict, or waiting, would do that to every ordinary gap that is older than the hashes which anybody keeps.

**Test.** `TestFollowTellsAForksShorterSideFromAGapWhereNoRestartHasBegun` in `client`, and `TestAReadNodeThatSkippedTheHashesGetsThePathToARestartFromItsUpstream` in `internal/node/reader`.
