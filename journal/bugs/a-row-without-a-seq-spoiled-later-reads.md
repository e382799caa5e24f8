# A row's receipt without a seq spoiled later reads

> Area: clients.

**Found by** a review of the SDK.

**How it showed.** After one such receipt, the latest seq that the client had seen was `NaN` for good, so its reads no longer had to include its own payments.

**Cause.** A payout takes its rows' receipts without proofs, and nothing checked their `seq`.

**Fix.** Only whole numbers are noted.

**Cost.** None.

**Test.** "a row's receipt without a seq does not spoil later reads".
