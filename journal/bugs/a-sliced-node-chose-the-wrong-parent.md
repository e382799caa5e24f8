# A sliced node chose the wrong parent, and counted one that refused it

> Area: halts.

**Found** by an independent test of the cure for [judging a parent only by its feed](README.md). The last three came with that cure.

| trigger | what showed | cause |
|---|---|---|
| A parent's feed lived, but new connections to it hung. | No sale was paid, beside a healthy parent. | The dial ran under its caller's context and failed after 2 s. Tills hang up after 1.5 s, so none ever failed. |
| The way to a full parent was slow, and the other parent a hub. | Each sale took 915 ms, not 74. | A full node always came before a hub. |
| The chain halted between a payment's lock and its finality. | A wait for `final` with `while_stale` ended with `locked`. | The first parent is asked without `while_stale`, and only its `unknown` led on to the second. |
| Its parents were hubs that refused its feed. | `kestrel_relay_links` was above zero in 30 of 100 samples, which put off the page. | A hub says that it is one before it judges the request, and any message counted. |

**Cure.**
- A dial belongs to the parent, and outlasts its caller. After 400 ms a call goes to another parent, which is safe for a send, since nothing has been sent. The parent is then asked last until a dial succeeds, and the node repeats that by itself every 2 s.
- A full parent loses its precedence while it is 100 ms further from the chain than another. The distance is the round trip plus the age that the parent states. The round trip alone would have made two hubs in one town each prefer the other.
- A stale receipt below the awaited level leads on to the next parent, and stands if that one says `unknown`.
- Only a status or a partial block makes a feed count as a link.

**Cost.** If a dial to each of two parents takes over 400 ms, the first call waits that much longer.

The tests are in `internal/node/sliced/choice_test.go`, and each failed before.
