# Two nodes could call a seizure late that had taken effect

> Area: clients.

**Found by** an independent test of payments.

**How it showed.** A seizure's file was submitted again after its deadline. Two nodes showed the account's record from before it, and the command said that another could be drafted.

**Cause.** A case's version is in a record, and since the lack of a record has no proof, none was asked for.

**Fix.** The client asks for the record's proof, from a block that is not before the one past the deadline. An act whose version is above zero has such a record, so without that proof it is undecided, however many nodes agree.
Only an account's first freeze, which moves no money, still takes the word of two.

**Cost.** At nodes that withhold the proof, a late seizure ends with `ErrUnproven`. One honest node that gives it is now enough.

**Tests.** `TestASeizureIsLateOnlyByAProofFromAfterItsDeadline`, and its like in `submission.test.ts`.
