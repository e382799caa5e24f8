# One table for a lane's nonces

> Area: consensus. A lane looks a nonce up in one table, not in one for each expiry. The gain was not measured alone.

**The problem.** A lane remembers each send until its purchase expires, so that the same bytes get the same acceptance and a nonce
used for another purchase is refused. The first version kept one map for each second of expiry, which made forgetting free: drop the map.
But a reused nonce can come with any expiry, so a look-up had to try every map, and a new payment, the usual case, missed in all of them.
That is about ten maps if wallets use the default lifetime, and about sixty at most. A profile led to this loop.

| | admitting a new payment | forgetting a second |
|---|---|---|
| a map for each expiry | a look-up in every map | drops one map |
| one map, and a list of keys for each expiry | one look-up | deletes each key |

**The choice** (2b6a487) is the second. It costs a second copy of each key, and a deletion for each send.

**What is not known.** Its gain was not measured alone. It went in together with [the second gate](capacity.md) and other changes, so the
figures from after it include it and say nothing about it. The case for it is the profile and the count of look-ups above.
