# Four addresses denied everybody a page of the index

> Area: strangers.

**Found by** an independent test of the index (`clients/four-addresses-deny-every-page`). It came with the index's [limits on callers](../../docs/index.md#limits).

**How it showed.** 400 connections from four addresses each left one page unread. The operator's own `/v1/payments` then got `unavailable`, 20 times of 20.

**Cause.** Each caller could hold a quarter of the memory for unread answers, and when that was full the newcomer was refused.

**Fix.** As with connections, the caller with most gives way: its oldest answers are cut off until there is room. So a caller that holds nothing is always served.

**Cost.** While the memory is full, an honest caller that holds most can lose a connection in the middle of an answer. Callers without a token behind one proxy are still one caller, with 32 MiB between them.

**Test.** `TestThoseWithMostUnreadAnswersMakeRoomForOthers` in `internal/index/httpapi`.
