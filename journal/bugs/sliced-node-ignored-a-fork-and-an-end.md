# A sliced node went on after a fork, and let a parent overrule the chain's end

> Area: answers.

**Found** by an independent test of sliced nodes, in three ways.

- A node that had halted on a fork went on taking one side's partial blocks, and told its open subscriptions that new payments were final.
- It kept the evidence to itself, so both sides ran on.
- A node that knew the successor called a lost payment final, because a parent that had missed the end said so with a true proof.

**Cause.** Only new calls asked whether the node had halted. The feed had no message upwards for evidence. Questions went up before the end was looked at, and a proof was checked for its signatures, but not for its branch.

**Cure.** A halted node drops partial blocks, certificates, starts and seals, and shows each parent the evidence once on a connection. `call.overrule` judges the fork and the end before a question goes up, and again when its answer is back.
After the end only an answer as of the base counts, and `question.checkBranch` places every receipt on the node's own chain.

**Cost.** After the end, a receipt from before the node's history takes a second question, for its path to the base. A parent of the previous release closes the feed when it is shown evidence, and does not halt.

`TestAHaltedNodeShowsNothingNewAndHaltsItsOtherParent` and `TestWhatTheNodeKnowsOfTheEndOverrulesAParentThatDoesNot` failed before.
