# An act that took effect was called still valid

> Area: answers.

**Found by** an independent test of operators' procedures.

**How it showed.** At a private node without a token, a repeated `act submit` exited with 3 for an issue that had been made.

**Cause.** The command took the `forbidden` of the look-up for a lane's refusal of the act.

**Fix.** Once a node has called the version used, any error of `Submit` that decides nothing wraps `chain.ErrActVersionUsed`. The command exits with 5 for that, and for any refusal of access.

**Cost.** None.

**Test.** `TestAForbiddenLookUpIsNotTakenForTheRefusalOfAnAct`.
