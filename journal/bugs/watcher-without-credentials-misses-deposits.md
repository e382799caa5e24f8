# A watcher without credentials missed its deposits

> Area: answers.

**Found by** a review of the fix for [an expired login](expired-login-hides-deposits.md).

**How it showed.** At a private node, a watcher whose library never sent its login got blocks without transfers, and no error.

**Cause.** Wallets read a block's fee before they pay, so blocks were served to anybody, with the transfers left out.

**Fix.** For such a caller, a block that has transfers is `forbidden` in full. As a list of hashes, which is what wallets ask for, it has one placeholder for each transfer, whose look-up is `forbidden`.

Refusing the block was not enough. After one null receipt ethers 6 scans full blocks, even for a transfer that is only slow, and would report the refusal as a failed payment. So such a caller's question about a receipt is held while the node is sending the transfer, and for 5 s if it knows nothing of it.

**Cost.** Without credentials, null takes 5 s. If a transfer takes longer than that, and ethers 6 asks another node than it sent to, its `wait()` [could fail](ethers-fails-a-transfer-that-executes.md) with `forbidden` although the transfer executes.

**Test.** `TestAWatcherWithoutCredentialsCannotOverlookATransfer` and `TestAWalletWithoutCredentialsHearsHowItsTransferEndsInItsFirstCall`.
