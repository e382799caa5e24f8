# A frozen node held every new purchase for 1.5 s

> Area: clients.

**Found by** an independent test of the clients: `clients/go-taps-wait-for-a-frozen-node`.

**How it showed.** `PurchaseFor` waited out the client's patience before `Pay` could hedge.

**Cause.** It asked for the chain's time, and all callers queued behind that question, although the clock was known.

**Fix.** While the clock is known and the device has not slept, callers wait only as long as for an acceptance, and the question goes on without them. The SDK's `time` does the same.

**Cost.** If the chain's time has jumped while the first node is slow, one more purchase may get its expiry from the old time.

**Test.** `TestAKnownTimeDoesNotWaitForAFrozenNode`.
