# A stale heartbeat's cursor lost the subscription's start

> Area: answers.

**Found by** an independent test of the SDK.

**How it showed.** A shop followed from a seq, saved the cursor of a first stale heartbeat, restarted, and silently missed payments.

**Cause.** Until a node had answered, that cursor was empty, which means the present.

**Fix.** Both libraries give it a cursor of their own that stands for the seq. Refusing an empty cursor would have broken every first start.

**Cost.** None that is known. It was not timed.

**Test.** `TestTheCursorOfAFirstStaleHeartbeatKeepsTheStart`, and its like in `sdk/typescript/test/follow.test.ts`.
