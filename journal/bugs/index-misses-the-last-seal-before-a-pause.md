# An index that caught up during a pause never got the last seal

> Area: index.

**Found by** an independent test of the operator's procedures.

**How it showed.** An index was down while a payment was sealed, and came back after sealing had paused. At the level `sealed` it did not find the payment, and held its webhook.

**Cause.** It asked only whether its newest final block was sealed.

**Fix.** If that block gets no seal in five seconds, it reads a node's status for the last sealed seq, and has its own latest row up to there proven. So a false status seals nothing.
An index of some accounts has forgotten old empty blocks. Its level `sealed` then reaches its last sealed payment, and later expiries wait for the next seal.

**Cost.** One more call every five seconds while sealing is paused.

**Tests.** `TestAnIndexThatCatchesUpWhileSealingIsPausedGetsTheLastSeal` and `TestANodesStatusAloneSealsNothing`.
