# A restart undid final payments that the validators it kept had voted for

> Area: finality.

**Found by** an independent test of restarts and forks: `epochs/restart-after-power-loss-undoes-final` and `epochs/restart-undoes-what-kept-validators-hold`.

**How it showed.** A validator called a block final, and was then lost before the others had counted the votes. The survivors held the block on their disks. The operators restarted the chain, and the block was replaced.

**Cause.** A restart could only name a certified header, and threw the rest of the log away. But a partial block is final as soon as anyone has counted a majority.

**Fix.** A restart is now an election. Its act names the end of the furthest log among the validators that it keeps, with the term of that log, and a validator whose own log is further does not consent. That one rule serves ordinary and forced restarts. If nobody has seen the base locked, its certificate has no votes, and holds only for a verifier who knows the restart's proof. So the base is locked, fetched and proved like any other partial block.

The other way was to carry the tails into the new epoch's Raft group. That would have needed entries signed by retired keys in a later epoch, and a second way to bring a laggard to the base.

**Cost.** Format: the act has a term, a certificate may have no votes, `kestrel_epochs` has `log`, and data folders have format 7. The draft must be shown every validator that the restart keeps, or the submission is refused.

**Test.** `TestARestartKeepsABlockThatWasFinalOnlyAtTheLostValidators`, `TestARestartGoesOnFromTheLatestTermAndNotFromTheLongestLog` and `TestARestartKeepsWhatItsValidatorsHoldAndDropsNoOtherVote`. The simulator drafts as the command does, and fails if a restart leaves out a lock that a kept validator voted for.
