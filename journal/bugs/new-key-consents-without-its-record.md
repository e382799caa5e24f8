# A validator with a new key ignored its record in a restart

**Found by** an independent test of the operators' tools, by reading.

**How it showed.** A rebuilt validator consented to a restart from less than its `record-dir` showed to have been locked.

**Cause.** Only the core passed the record on, and a validator without a seat has no core.

**Fix.** Both pass it.

**Test.** `TestAValidatorWithoutASeatHeedsItsRecordInARestart`.
