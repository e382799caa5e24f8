# Sends that were held for lag took a read node's cores

> Area: load.

**Found by** an independent test of [the holds for lag](../lag-holds-a-payment.md).

**How it showed.** One address posted 4,500 unsigned sends a second for a lane that does not exist, within its rate. A read node spent 1.5 cores on them. With only one core, others' payments took seconds.

**Cause.** Each was held for 550 ms. It woke every 10 ms, and was judged again at each new head and lock.

**Fix.** The more sends a source has waiting, the less often each looks at the chain, down to every 300 ms.

| the read node's cores, on a busy machine | |
|---|---|
| before | 1.55 |
| a look at once, and then at least every 200 ms | 0.53 |
| **at least every 300 ms, and the first waits too** | 0.45 |
| as many sends that are refused without a hold | 0.23 |

**Cost.** A source with hundreds of held sends hears of each up to 300 ms later, and its last look can come 300 ms before the hold ends. A held send still costs twice as much as another refusal.

**Test.** `TestACrowdOfHeldSendsIsSeldomLookedAt` in `internal/node/rpc`.
