# A wait at a stale node slept through its lock

> Area: answers.

**Found by** an independent check of recorded histories: `history/wait-misses-lock-on-stale-node`.

**How it showed.** A `while_stale` wait ran to its timeout, though the node had locked the receipt seconds before.

**Cause.** A stale node withholds a provisional receipt. The waiting room went by that answer, and filed the call as if the purchase had not executed.

**Fix.** A look-up tells the room where the receipt is, whether or not the client may hear of it.

**Cost.** None.

**Test.** `TestAWaitAtAStaleNodeEndsWhenItsReceiptIsLocked` in `internal/node/rpc`.
