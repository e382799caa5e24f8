# A repeat was refused while the node's last resend executed

> Area: clients.

**Found by** a review of [an earlier fix](eth-refused-transfer-executes-after-a-top-up.md). Only a test on the virtual clock has shown it: the money must arrive within one round trip of the minute's end. It has no script.

**How it showed.** A lane refused a wallet's repeat for want of money. The money came, and the lane accepted the node's own last resend. The minute ended before the refusal was back, so the wallet heard `insufficient funds` about a transfer that executed.

**Cause.** The node passed on a refusal as soon as it had stopped sending, although its last send had had no verdict. Nor did it look whether the transfer had executed meanwhile.

**Fix.** The outbox remembers a transfer until each of its sends has been answered, and the last slot of any accepted one is final. Until then a refused repeat is `outcome unknown`. No refusal is told of a transfer that has a receipt.

**Cost.** The reason can come about a second later, or after a halt. Each refusal costs a look-up of the transfer.

**Test.** `TestARepeatIsNotRefusedAsItsMinuteEndsIfTheLastResendMayExecute` in `internal/node/eth`.
