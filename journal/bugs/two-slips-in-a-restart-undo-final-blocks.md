# Two slips in a restart could undo final blocks

> Area: finality.

**Found by** the project's own reviews. The manual warned of both.

**How it showed.** A restart that had been sent was cancelled with an old copy of the submitter's key. After a cold start, the freed validators voted, and a removed one locked their votes. The proof then turned up, and they entered its epoch.
And a draft only warned when it dropped the longest log, although the validators that it kept might be on old disks.

**Cause.** A validator refused a restart only for a later *lock*, which it need not have seen. The draft left the judgement to the operator.

**Fix.** A freed validator keeps what it consented to, and refuses that restart once it has voted beyond it. One that has not voted still takes it, so the slip alone strands nobody.
The draft is refused, unless so many that are sure of their disks have no vote beyond the base that the rest are no majority. At first only voting ones counted, and an independent test had a safe restart refused.

A review had proposed to free a validator only on the promises of half of the restart's committee. That is not needed: a freed validator cannot rejoin without an order, which takes them all. A first test, with one freed of three, never got it to vote.

**Cost.** The draft asks each node for its status too, and `kestrel_epochs` has one more field.

**Test.** `TestCancellingARestartThatWasSentCostsNoFinalBlock` and `TestARestartDropsOnlyVotesThatNoMajorityCanHaveCast`.
