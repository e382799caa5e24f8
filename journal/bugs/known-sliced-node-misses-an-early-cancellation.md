# A sliced node can miss a cancellation from before a request could be paid

> Area: answers.

**Found by** an independent test of sliced nodes, as a lead.

**How it shows.** A request is dated ahead, and cancelled before its first slot. The node's history of the payee begins between the two. It says `pending` until the request expires, where a full node says `cancelled`. Nobody can pay it. The libraries date no request ahead.

**Cause.** The node answers by itself if it covers the request's first slot. A cancellation may execute a minute before that, and one of a link up to the longest lifetime before its expiry.

**Why it stays.** Covering that whole span would send every till to the parents for two minutes after a move or a new start, and every link for good.

**Test.** `TestKnownIssueARequestThatWasCancelledBeforeItsLifetimeIsCalledPending`.
