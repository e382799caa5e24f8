# A few subscriptions made a node hold gigabytes

> Area: strangers.

**Found by** an independent test of hostile input: `input/catch-up-subscriptions-ignore-backlog-limits`.

**How it showed.** Twelve connections that subscribed 240 times from an old partial block, and did not read, took a node from 50 MiB to 3,619 MiB.

**Cause.** A subscription checked its connection for room before it waited for its turn, so all passed at once. It never asked the node's budget.

**Fix.** It checks before every event, within its turn, and holds a large event back while the node's budget is spent.

**Cost.** While that budget is spent, backlogs with large events wait, and get stale heartbeats.

**Test.** `TestBacklogsKeepToTheLimitsOnUnreadData` in `internal/node/stream`.
