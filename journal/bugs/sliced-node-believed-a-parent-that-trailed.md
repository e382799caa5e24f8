# A sliced node kept asking a parent that only called itself current

> Area: answers.

**Found by** the [seeded comparison](../comparing-a-sliced-node.md) with a full node, at its first seed.

**How it showed.** One parent stood still and said that it was current, while the other fed the node. Waits lasted their whole timeout, and questions ended as `unknown` or with an old state. All were marked stale.

**Cause.** A parent's rank went by the age that it stated. A wait moved only if it had begun while no other parent was current.

**Fix.** A parent whose head is a second behind the node's lock is not current, whatever it says. Every wait leaves such a parent for one that is.

**Cost.** With several parents, each wait that is passed up has a timer, four times a second.

**Test.** `TestAWaitLeavesAParentThatOnlyCallsItselfCurrent`.
