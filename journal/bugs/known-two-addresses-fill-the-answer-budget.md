# Two addresses that read nothing stopped everybody's batches

> Area: strangers.

**Found by** a review of [an earlier fix](unread-answers-stop-others-batches.md), which left it open: `clients/known-two-addresses-fill-the-answer-budget`.

**How it showed.** Two addresses asked for blocks on 80 WebSockets, and read none. A third had its batches of 50 payments refused.

**Cause.** Each source could hold a fixed three quarters of the budget for unread answers, and kept what it held for a minute.

**Fix.** A source may hold three times what is free, which is still three quarters if it is alone. If under a sixteenth is free for a second, the node closes the furthest-behind connections of the largest holders, until an eighth is.

**Cost.** Such a connection gets no last word, and loses its unread answers. Sources that are all slow share less than the whole budget.

**What remains.** A burst can overshoot the budget for that second. Sources with under a 64th are spared, so over 60 addresses can still fill it.

**Test.** `TestOtherSourcesUnreadAnswersStopNobodysBatches` in internal/node/rpc.
