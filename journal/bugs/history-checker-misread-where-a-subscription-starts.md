# The checker of histories misread where a subscription starts

> Area: tests.

**Found by** a run with slow disks, and explained in a review of the tests.

**How it showed.** With `disk V 350ms` as the first step, three runs of three printed `WRONG C12`. The nodes' events were right.

**Cause.** The checker ignored a subscription's events until the first `partial` or `heartbeat`, and took that head for locked and final. A quiet subscription may begin with a `locked` event that counts the skipped partial blocks.

**Fix.** It starts from the subscription's first cursor, and checks every event. It also accepts `unsettled` only for a send whose receipt was waiting for its lock.

**Test.** The same three records pass, and the plants `gap`, `silent-rollback` and `false-unsettled` are caught.
