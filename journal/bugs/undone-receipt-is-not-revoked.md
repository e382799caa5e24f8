# A receipt that a forced restart had undone was not called revoked

> Area: clients.

**Found by** an independent test of the epochs: `epochs/undone-receipt-is-not-revoked`.

**How it showed.** A till asked the restarted chain about a provisional receipt, with its cursor. While that chain was shorter than the undone one, the answer was `dropped` without `revoked`.

**Cause.** A question about a payment compared only hashes, and the node had none that far. Only subscriptions also compared the cursor with the restart's base.

**Fix.** Both use the same test.

**Cost.** None.

**Test.** `TestAReceiptThatARestartHasUndoneIsRevokedWhileTheRestartedChainIsShorter` in `internal/state/replica`.
