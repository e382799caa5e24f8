# A successor called a kept change of operators lost

> Area: answers.

**Found by** an independent test of recovery.

**How it showed.** `act submit` exited with 4 for the very act that had appointed the successor's operators.

**Cause.** The client took all versions to be inherited, but those of the operators and the validators begin again.

**Fix.** `chain.IsInherited` says which are, for the export and the client alike. About the others the client asks only the parent's nodes. The SDK submits no such acts.

**Cost.** None that is known. It was not timed.

**Test.** `TestAnActIsKeptThoughItsVersionsBeginAgainAndItsBlockIsOpen`.
