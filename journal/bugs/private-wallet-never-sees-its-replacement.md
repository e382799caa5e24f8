# A wallet without a login never saw that its transfer was replaced

> Area: answers.

**Found by** an independent test of Ethereum's libraries.

**How it showed.** Two devices used one nonce at private nodes. The loser's `wait()` never returned, in ethers 5 and 6.

**Cause.** The libraries search blocks for the other transfer, which the caller may not read.

**Fix.** A node remembers the latest 65,536 hashes that it gave out. If another transfer has used the nonce and the caller cannot read the payer, the receipt's answer is `nonce too low`. ethers rejects `wait()` only for an error in its first call, so that call is held until the transfer ends.

**Cost.** Memory for those hashes, and a first call that waits.

**Test.** `TestAWalletWithoutCredentialsHearsHowItsTransferEndsInItsFirstCall`.
