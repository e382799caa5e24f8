# A proposer dropped a sub-block that all the others held

> Area: load.

**Found by** the simulator, in seed 52 of `overload-sites` and seed 82 of `overload-regions`.

**How it showed.** With full links and no fault, a block closed on time without a sub-block that was due in it, and that the proposer had already asked two peers for.

**Cause.** On full links a block stays open for sub-blocks that are due. But only the owner's status said which those were, and it waited in the same queue as they did, for about 600 ms.
The proposer knew of the sub-block from the others' statuses, and used that only for repairs.

**Fix.** Until an owner has told of a later last slot, all of its sub-blocks that anyone holds count as due, up to the first that the proposer can see is not.

**Cost.** On full links, a block stays open more often, for at most the same 250 ms. A sub-block that takes longer is still dropped, as a second one of seed 82 is.

**Test.** `TestABlockStaysOpenForASubBlockOfWhichOnlyOthersHaveTold` in internal/protocol/consensus.
