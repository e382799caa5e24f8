# A refund left no time for a prompt

> Area: clients.

**Found by** a review of the design, and an independent test of the SDK.

**How it showed.** With a key whose user took 13 s, Go's `Refund` prompted again and again, and paid nothing.

**Cause.** Its attempts lasted 10 s whatever the key, and both libraries repeated expired ones without a limit.

**Fix.** They last as long as a capture's, and a key that may prompt is asked at most three times.

**Cost.** None.

**Test.** `TestARefundLeavesTimeForAPromptButDoesNotPromptForEver`.
