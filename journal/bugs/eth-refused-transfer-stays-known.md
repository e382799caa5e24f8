# A transfer that no lane would take stayed "already known"

> Area: answers.

**Found by** an independent test of the ledger: `ledger/eth-refused-transfer-stays-known`.

**How it showed.** A crash dropped a transfer, and its payer then lacked the money. A wallet that repeated it was told `already known` for ever, and the `pending` nonce counted it.

**Cause.** The outbox ignored the answers to its own resends, and each repeat began its minute again.

**Fix.** It remembers that a resend lacked the money or its turn. A repeat then goes to the lane. If the client is told of that refusal, the outbox forgets the transfer. (That last step [lost transfers](eth-repeat-that-hangs-up-loses-the-transfer.md), and was [replaced](eth-refused-transfer-executes-after-a-top-up.md).)

**Cost.** Until a repeat, or for a minute, `pending` still counts it, since it may yet execute.

**Test.** `TestATransferThatTheLaneNowRefusesIsNotCalledKnown`.
