# An ended node's answer never said `revoked`

> Area: answers.

**Found by** a reading, in an independent test of the core.

**How it showed.** In a unit test, a caller showed the cursor of a provisional receipt that the successor had not kept. The answer was rightly `expired`, and lacked `revoked`.

**Cause.** The look-up after an end dropped the cursor.

**Fix.** It judges the cursor as before the end, and also calls one beyond the base revoked.

**Cost.** None.

**Test.** `TestAnEndedNodeTellsExactlyWhatTheSuccessorHasKept` in `internal/node/rpc`.
