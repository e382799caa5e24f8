# Showing 'paid' when it is streamed, or only when it is locked

> Area: consensus. 'Paid' shows when it is streamed, not only once it is locked. Both were built.

A partial block can be shown as soon as a validator has checked it, or once a majority has signed it.
The second never revokes anything. A model of the rotation put its price at about 15 ms at the 99th percentile.
Both were built. Commit 757c055 holds the loser, behind `KESTREL_TRIAL={"ShowLocked":true}`.

They ran at [full size](hosts-before-0.2.md), 25,000 payments a second for 40 s each. Waits are in ms.

| shown | commit | p50 | p99 | final p99 |
|---|---|---|---|---|
| when streamed | f5bc9b2, twice | 140, 141 | 237, 236 | 613, 613 |
| when locked | f5bc9b2 | 160 | 242 | 628 |
| when streamed, through four proposers' deaths | 29e382d | 138 | 236 | 610 |
| when locked, likewise | 29e382d | 156 | 245 | 623 |

In the second of each death the p99 was 227 to 274 ms when streamed, and 272 to 350 when locked. Neither revoked anything.

So never revoking costs about 20 ms at the median, and 6 to 9 at the 99th percentile, less than the model said.
The slowest payments are shown far from the proposer, and there the votes arrive almost with the partial block.

That is cheap, and we still show when streamed, because it takes nothing away. Both designs send `locked` events.
A shop that waits for those sees p99 238 ms and p50 147, which is *sooner* than the 244 and 161 of the design that shows
nothing else: the receipts have gone down the tree while the votes were gathered, and only a certificate has to follow.
I had expected the two to be equal. The choice belongs to each shop, and [the guide](../docs/goods.md) says how to make it.

The cost of keeping both is real. With seven validators, cutting three of them off revoked
up to 918 purchases at a time at 5,000 a second, and every client must handle that event.
