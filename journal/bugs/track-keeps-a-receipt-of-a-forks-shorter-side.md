# `Track` never took back a locked receipt of a fork's shorter side

> Area: clients.

**Found by** reading the clients. It has no script, and was shown only in tests.

**How it showed.** A till had a locked receipt from one side of a fork, and the operators restarted the other, longer side. `Track` yielded no revocation and did not pay again, and waited until its context ended.

**Cause.** It asked only whether the receipt lay beyond the restart's base. One below the base counted as kept, so every node that lacked it seemed stale.

**Fix.** It asks for the path from the receipt to the base, as it does for a new receipt. If nodes answer and none shows one, the receipt is revoked. The SDK does the same.

**Cost.** One more call after a forced restart. If no node in reach has the path, a receipt that was kept is revoked too, and yielded again once one has.

**Test.** `TestTrackTakesBackALockedReceiptOfAForksShorterSide` in `client`, and "track takes back a locked receipt of a fork's shorter side, below the restart's base" in the SDK.
