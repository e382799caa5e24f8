# After a short halt, an index used up its own token and stayed stale

> Area: index.

**Found by** an independent test of the clients: `clients/index-starves-itself-after-a-short-halt`.

**How it showed.** With the runbook's rate of 60, a halt of 3 s left an index stale for 10 to over 40 s beside two current nodes, which answered `rate_limited`.

**Cause.** While no node serves it, the index asks twice a second about restarts that have not begun, which counts as 100 calls. A new subscription needs 26 in a row, and so seldom got through. Balances took what was left.

**Fix.** The ration, which begins when a node refuses a poll, now covers that state too: the question is asked every 5 s, and a balance counts five times. The script's slowest webhook then took 2 s.

**Cost.** For an hour after such a refusal, an index that no node serves gives fewer balances, and may learn of a restart that has not begun up to 5 s later. It says `stale` meanwhile.

**Test.** `TestAnIndexLeavesEnoughOfItsTokensRateToSubscribeAgainAfterAHalt`, in `internal/index`.
