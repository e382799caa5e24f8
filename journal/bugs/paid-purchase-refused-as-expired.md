# A node that lacked the history refused a paid purchase as expired

> Area: answers.

**Found by** an independent check of recorded histories: `history/paid-purchase-refused-as-expired`.

**How it showed.** A paid purchase, sent again after its expiry to a node that had pruned it, got `expired` with `retry: never`.

**Cause.** `kestrel_send` ignored the failed look-up and asked the lane, which refuses any old purchase unseen.

**Fix.** Such a purchase is refused with `pruned`, also in the last moment of its life, when only the lane's clock has passed the expiry. One with a provisional receipt gets `unsettled`. And a stale node turns `expired`, `overflow` and `no_such_lane` into `behind`, since it may have missed a receipt, an issuer or a lane.
A current node still passes on a lane's `expired`, with scope `send`, for a purchase that it has not seen execute, in the second before the purchase's last slot is final. The API tells clients to ask `kestrel_payment` then.

**Cost.** None.

**Test.** `TestAPaidPurchaseIsNotRefusedAsExpired` in `internal/node/rpc`.
