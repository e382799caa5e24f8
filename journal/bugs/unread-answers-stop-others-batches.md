# One address that read nothing stopped everybody's batches of payments

> Area: strangers.

**Found by** an independent test of the clients: `clients/unread-answers-stop-others-batches`.

**How it showed.** A stranger asked for blocks on 60 WebSockets, and read none. Another address had 20 of 20 batches of 50 payments refused.

**Cause.** Large batches are refused while the node's budget for unread answers is used up, and one source could use all of it.

**Fix.** A source may hold three quarters of that budget, as it may of the connections.

**Cost.** Clients behind one proxy have 384 MiB together. Two addresses could still fill the budget, until [a later fix](known-two-addresses-fill-the-answer-budget.md).

**Test.** `TestOtherSourcesUnreadAnswersStopNobodysBatches` in internal/node/rpc.
