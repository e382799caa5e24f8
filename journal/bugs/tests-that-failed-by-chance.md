# Tests that could fail by chance

> Area: tests.

**Found by** reading the tests that use the real clock, repeating them on a starved machine, and counting the moments that each sweep reaches.

| cause | fix |
|---|---|
| The explorer gave the focus to each view as it arrived, also while a person typed a search. A browser test timed out once at such a search. | It leaves the focus with whoever has used it since. A test delays a view. |
| Sweeps reached rare moments by luck: 8 revocations and 9 recoveries where 10 are required, 14 late restarts for 10, about 32 restarts in a change for 30. | The weathers stage them. No threshold changed. |
| The audit called three verdicts late (1,504 to 1,804 ms). Each came 1 ms after the first question that left. Until then the recorder had picked nodes that were down, and paused 300 ms for each. | It asks nodes to which it is connected. |
| A property test drew a key with a budget that acts as a guardian in a new period. The ledger then writes the key, as specified, and the models did not. | The models do, and a test stages the case. |
| A test on the real clock shared every core with the bubbles, and its starved validator dropped a payment. | It runs after them. |
| An audit ran for a fixed time, and its test requires each kind of act. | The load lasts until each round of acts is complete. |
| A load had three seconds to connect, and an example read the index at once. | They wait for the event. |
| A test allowed one unrecorded payment for each of its purchases, but a hedged or repeated send is in the chain twice. | It counts its sends. |
| The Go examples ran whole nodes in a bubble on several cores, where [the race detector can crash](../recorded-cases.md#a-crash-in-the-race-detector). | They run with the other bubbles. |

The last four were never seen to fail. A seed gives the same run with each verifier and any `GOMAXPROCS`, so a sweep cannot pass on one machine and fail on another for those reasons.
