# One validator's longer freeze dropped accepted payments

> Area: load.

**Found by** an independent test of recovery.

**How it showed.** A validator was down during a cold start's freeze. Later changes of validators dropped 33 payments.

**Cause.** The saved freeze stood still while the process was down. As proposer, that validator then left out the whole sub-block of each change.

**Fix.** The marker's age is taken off the saved freeze. Since freezes never end at quite the same moment, a change of validators also gets a sub-block to itself.

**Cost.** One more sub-block for each change of validators.

**Test.** `TestTheFreezeRunsOnWhileAValidatorIsStopped` and `TestAProposerThatIsStillFrozenDropsNoPaymentBesideAChange`.
