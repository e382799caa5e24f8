# `act combine` could not drop a wrong signature

> Area: answers.

**Found by** an independent test of the operators' commands (`operator/combine-cannot-drop-a-wrong-signature`).

**How it showed.** One operator signed with a wrong key. Combining the copies again without that one, as the runbook says, brought the signature back, and the act was refused again.

**Cause.** Saving an act kept the signatures of the file that it replaced. That was meant for `act sign`, but `act combine` saved in the same way.

**Fix.** `act combine` writes the signatures of its inputs, and no others.

**Cost.** None.

**Test.** `TestSavingKeepsOtherFilesAndSignaturesWithOrWithoutLinks`, and the script.
