# An act was called too late, and then took effect

> Area: answers.

**Found by** an independent check of clients' records.

**How it showed.** An issue was accepted just before its deadline. Its repeat through another lane got `act_too_late`, with retry `never`. It then took effect, and so did the new draft.

**Cause.** The lane tried its refusal on the locked state, but in the slot of its clock, while blocks from before the deadline were still open.

**Fix.** It tries the refusal in the locked state's own slot. Until that has passed the deadline, the answer is `unsettled`.

**Cost.** The refusal comes only once the deadline is locked.

**Test.** `TestAnActIsTooLateOnlyOnceTheLockedChainHasPassedItsDeadline`.
