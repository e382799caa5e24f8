# A node without the whole history refused every transfer that came by `kestrel_send`

> Area: answers.

**Found by** a test of the fixes to the API: `ledger/pruned-node-refuses-every-transfer`.

**How it showed.** Each got `pruned`, with no fault.

**Cause.** The [fix for expired purchases](paid-purchase-refused-as-expired.md) refused what history could not speak for and was not alive. A transfer has no expiry, and never counted as alive.

**Fix.** That refusal leaves transfers to their lane, where the nonce decides.

**Cost.** None.

**Test.** `TestANodeWithoutTheWholeHistoryPassesATransferOn` in `internal/node/rpc`.
