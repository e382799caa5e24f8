# A repeated capture exited as a decline

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** With an index that lacked the account, the repeat of a capture that had taken the money exited with 3.

**Cause.** The command gave every closed hold that code, even if nobody knew what had closed it.

**Fix.** `capture` and `release` then exit with 5. The libraries' errors already told the cases apart.

**Cost.** None.

**Test.** `TestHoldsAreCapturedAndReleased` in `internal/cli`.
