# One caller could crowd a sliced node's tills out

> Area: strangers.

**Found** by independent tests of the guards and of sliced nodes. Each time, a shared room was not divided among those who filled it.

| what one caller took | cause | cure |
|---|---|---|
| all of a hub's places, with 3,072 waits | Waits that go up shared their places with sends. | They have places of their own. |
| the node's rate at its parent | An old request cost the caller 25 calls, and the token over 2,000. | A caller pays what the parent will charge, and twice for an old request. A question that is refused as `rate_limited` or `overloaded` goes to the next parent. |
| a parent's turns to read history, with 190 feeds | Children queued one by one, and lost their place at each heartbeat. | They queue by token or address, and keep their place. |
| the node's memory, with declined payments | It kept every settled id for an hour. | It keeps two generations of 393,216 hashes, and no longer covers the time of those that it gives up. |

**Cost.** A `kestrel_payment` without a wait, or a final balance, that goes up costs its caller about 70 calls in place of 21. Receipts that the node has given up are a parent's answer.

**Still so.** Several callers together can use up a token's rate, and one caller's waits can fill a single hub's room for the waits of its child's other callers.

`TestOneCallersWaitsKeepNoSendOutOfAHub` and `TestOneCallerCannotUseUpTheNodesRateAtItsParent` failed before.
`TestOneSharesCrowdDoesNotKeepAChildFromCatchingUp` and `TestASlicedNodeForgetsAFloodAndNoLongerCoversItsTime` fail if the share's turns or the generations are taken out.
