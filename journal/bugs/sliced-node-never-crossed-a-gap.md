# A sliced node stayed stale beside a hub that had come back

> Area: halts.

**Found by** the [seeded comparison](../comparing-a-sliced-node.md) with a full node, at 2 seeds of 48.

**How it showed.** One parent was cut off from the chain. The other, a hub, came back with an empty disk. The node turned each of its offers down for lack of a proof, for as long as the first stayed cut off.

**Cause.** To skip history the node needs a path from its own lock. It did not ask the hub for that, because a dial had failed while the hub was down. That is retried only once the feed flows, which waited for the path.

**Fix.** If one parent lacks the path, every other is asked.

**Test.** `TestAHubThatWasOutOfReachIsAskedForThePathAcrossAGap`.
