# The runbook's steps reported the previous act's success

> Area: answers.

**Found by** a test that followed the leads in the core: `leads-core/submit-reports-previous-act`.

**How it showed.** A signed copy of an earlier act was still in the folder, so `combine` failed. The next line submitted the earlier act again, and reported success. The last deleted the new signatures.

**Cause.** The block reused one name for every approved act, and went on after a failure. `submit` did not say which act it meant.

**Fix.** The blocks that combine, submit and issue stop at their first failure, combine with the draft itself, and name the result after its digest. `submit` prints what the act does.

**Cost.** None.

**Test.** `manageMoney` in `internal/lab/endtoend` runs the block beside a stray copy. `TestSubmitTellsAnOldActThatExecutedFromOneThatDidNot` in `internal/cli` checks the description.
