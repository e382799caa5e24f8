# A read node kept interrupting the only snapshot that could help it

> Area: halts.

**Found by** an independent check of clients' histories, as a lead. It has no script: only the test below has shown it.

**How it showed.** A node was about 100 partial blocks behind two seeds that had no history from before that. In 8 s it asked for a snapshot 17 times.

**Cause.** A snapshot excused a head that stood still only if the node was over 300 partial blocks behind, since history is quicker otherwise. So the node raced its upstream or left it.
The second neighbour could only send a snapshot too, which ended that link as out of turn.

**Fix.** A snapshot is also an excuse while no neighbour that is ahead or current offers the history.

**Cost.** A node whose neighbours all lie can be held for one true snapshot when it is only a little behind, as it could before when it was far behind. That ends 2 s after an honest neighbour with history is linked.

**Test.** `TestASnapshotThatSavesLittleIsNotInterruptedIfNobodyHasHistory` in `internal/protocol/tree`.
