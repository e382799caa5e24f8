# A node with frozen streams said that it was ready

> Area: answers.

**Found by** an independent test of the API.

**How it showed.** While [a stranger froze every subscription](stranger-silences-all-subscriptions.md), `/readyz` said ready, so a balancer would have kept the node.

**Cause.** Readiness went only by the node's chain.

**Fix.** It also fails if the subscriptions' hub has begun no step for 2 s.

**Cost.** None that is known. It was not timed.

**Test.** `TestANodeWhoseStreamsStandStillIsNotReady`.
