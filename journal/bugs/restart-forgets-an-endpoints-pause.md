# A restart forgot 410 and `Retry-After`

> Area: index.

**Found by** an independent reading of the index.

**How it showed.** An endpoint that had answered 410, or asked for ten minutes, was called again as soon as the index restarted.

**Cause.** Both were kept only in memory.

**Fix.** They are saved in the table `pauses`, before the attempt is recorded.

**Cost.** One more transaction when a pause begins or changes.

**Test.** `TestARestartForgetsNeither410NorRetryAfter`.
