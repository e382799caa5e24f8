# A synchronous send waited before its deadline began

> Area: answers.

**Found by** a review of [the first fix](viems-sync-send-times-out-without-a-hash.md).

**How it showed.** A node held a call for 6 s while it caught up, and the chain then stood still. Error 4, which has the hash, came after 13 s. viem gives up after 10.

**Cause.** The deadline began after the waits for the caller's rate and for the node. A timeout that the caller named began only after the send.

**Fix.** Both count from the call's arrival. A call that was held up still gets 2 s, since refusing it could make an app pay again. So one that is held for over 8 s can still outlast viem, [as a plain send can](known-library-times-out-before-its-transfer.md).

**Cost.** Error 4 comes sooner by the length of those waits.

**Test.** `TestASynchronousSendCountsItsWaitForANodeThatCatchesUp`.
