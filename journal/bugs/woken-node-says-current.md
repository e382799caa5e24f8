# A node that woke from a pause told new subscribers that its old head was current

> Area: answers.

**Found by** an independent check of recorded histories: `history/woken-node-says-current`.

**How it showed.** The answer to `kestrel_subscribe` said `stale`, and a heartbeat then took that back.

**Cause.** A subscription that joined the hub was given what the hub had last told, which was from before the pause.

**Fix.** The hub judges its health afresh before it lets one join.

**Cost.** None.

**Test.** `TestANodeThatWakesDoesNotRepeatThatItIsCurrent` in `internal/node/stream`.
