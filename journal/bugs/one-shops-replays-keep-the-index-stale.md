# One shop's replays made an index stale for all

> Area: strangers.

**Found by** an independent test of the index (`index/one-shops-replays-keep-the-index-stale`).

**How it showed.** A shop replayed its 6,000 payments to eight endpoints, six calls at a time. An index on SQLite fell 3 to 5 s behind a quiet chain, and another shop's webhooks took as long.

**Cause.** SQLite has one connection for writing, which goes to a waiter at random. Each replay waited there beside the chain's Writer, for 2,000 rows at a time.

**Fix.** Replays wait in a line of their own, one batch each, so only one competes with the Writer however many callers there are. In one run of the script the index was then never stale, and at most 1.4 s behind.

**Cost.** On PostgreSQL too, replays no longer write side by side.

**Test.** `TestOnlyOneReplayCompetesWithTheWriter` in `internal/index/database`.
