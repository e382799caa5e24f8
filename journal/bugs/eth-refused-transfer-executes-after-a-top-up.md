# A node sent again a transfer that it had refused

> Area: answers.

**Found by** an independent test of [an earlier fix](eth-repeat-that-hangs-up-loses-the-transfer.md), which caused it: `ledger/eth-refused-transfer-executes-after-a-top-up`. It was never released.

**How it showed.** A wallet repeated a dropped transfer and heard `insufficient funds`. Its owner topped up and paid anew. The old transfer executed too.

**Cause.** The node passed on the refusal and offered the nonce again, but went on sending the transfer.

**Fix.** While the outbox holds a transfer, a refused repeat is answered `outcome unknown`, and the `pending` nonce counts it. The refusal is told once the resends have ended.

**Cost.** The wallet waits up to a minute to hear the reason, and until then its `pending` nonce is past the transfer.

**Test.** `TestATransferThatTheLaneNowRefusesIsNotCalledKnown`, which used to expect the refusal at once. The script now repeats the transfer until it is refused.
