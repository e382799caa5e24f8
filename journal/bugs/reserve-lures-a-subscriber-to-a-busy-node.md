# After a forced restart, a subscriber keeps leaving an idle node for a busy one

> Area: clients.

This is [a known issue](../../docs/known-issues.md#clients), and a cost of [a fix for a wrong answer](hogged-token-hides-a-restart.md). `clients/reserve-lures-a-subscriber-to-a-busy-node` shows it.

**Found by** an independent test of that fix.

**How it shows.** The chain's latest restart was forced, and others take all of a token's rate at a subscriber's first node. Every 4 or 5 s the subscriber leaves its second node, and hears nothing for 2 to 4 s. The SDK gave no stale heartbeat meanwhile. No event is lost or wrong.

**Cause.** A subscriber returns to its first node when that one's status is current. A refusal of the status used to keep it away. The reserve now answers that, but not the subscription.

**A cure has not been tried.** Both clients could rest from returning after a subscription was `rate_limited`. The fix stays, since the wrong answer was worse.
