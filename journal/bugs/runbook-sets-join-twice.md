# The runbook set `join` twice

> Area: answers.

**Found by** an independent test of the operator's tools, as a lead from reading.

**How it showed.** "Start the rebuilt validators" appended `join = true`. On a validator that had itself been added later the file then had the key twice, which is not valid TOML.

**Fix.** The line is added only if it is not there.

**Cost.** None.

**Test.** `TestRebuildingAValidatorThatWasAddedLaterSetsJoinOnce` in `internal/lab/endtoend`.
