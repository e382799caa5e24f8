# A paid purchase that was sent again was refused instead of getting its receipt

> Area: answers.

**Found by** an independent test that followed up leads in the core: `leads-core/resent-paid-purchase-is-refused`.

**How it showed.** After its lane's validator had been removed, or a cap lowered, the same bytes got `cut_off` or `overflow`.

**Cause.** Two checks against the present state came before the look-up.

**Fix.** The look-up comes first, and those checks apply only to a purchase that has no locked receipt.

**Cost.** None.

**Test.** `TestAPaidPurchaseGetsItsReceiptAfterItsLaneIsRemoved` and `TestAnAmountOverflowsForGoodOnlyByTheLockedCaps` in `internal/node/rpc`.
