# One connection limiter

> Area: clients. The API, the index and the peers' port share one rule for who loses a connection.

**Problem.** The API, the index and the peers' port each had a `lobby`, of 359, 111 and 52 lines. All three meant "when full, the address with most gives one up", and each had been mended alone.
The API's other limits were methods on its connections and calls, so none could be used or tested without a server.

**Choice.** `limit.Connections` gives each connection one of four states: unproven, idle, active or protected. The servers differ only in the states that they use, and in how many connections make a crowd.
The API's rule was the richest, and its tests were kept, so the others took it over. A limiter with a policy for each server was not built: it would have kept three rules.

**What changed.**

- The API closes a crowd's unused connections before its newest active one, as the index did. A small address may also replace any idle connection.
- The index no longer closes an address's only request for a newcomer. With 2,000 busy addresses it refuses the newcomer.
- The peers' port no longer counts all handshakes at each arrival.

The token bucket, the semaphores, the reader of large requests, the fair queue and the probation moved to the same package with their behaviour unchanged.
The bucket is our own because `x/time/rate` cannot be overdrawn by a cost that is learnt late. The API keeps what is its own: the settings, the tokens, and what each call costs.
