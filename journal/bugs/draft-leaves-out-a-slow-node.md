# A restart was drafted without a slow node that held the last payments

> Area: finality.

**Found by** tracing a test of `internal/cli` that failed when its process was frozen. `epochs/draft-leaves-out-a-slow-node` shows it on real processes.

**How it showed.** A read node held the latest lock, and was paused for 3.5 s. The draft of a forced restart noted that it had not answered, and went on from an earlier partial block.

**Cause.** The draft meant to give each node 5 s. But it asked through a client with a wallet's patience, which drops a connection after 1.5 s of silence, since a wallet has other nodes to ask.

**Fix.** The client gets the draft's patience. A node that is silent for longer is still left out, and named, because a restart must be possible beside dead nodes.

**Cost.** Each frozen node that is named delays the draft by 5 s instead of 3.

**Test.** `TestADraftWaitsForASlowNodeThatHoldsTheLatestLock` in `internal/cli`.
