# A refused repeat made the node give up an accepted transfer

> Area: answers.

**Found by** an independent test of [an earlier fix](eth-refused-transfer-stays-known.md), which caused it: `ledger/eth-repeat-that-hangs-up-loses-the-transfer`. It was never released.

**How it showed.** A crash dropped nonces 0 and 1, and 0 was sent again late. The wallet repeated 1 and hung up. Nonce 1 never executed, though the only answer that the wallet had was its hash.

**Cause.** The outbox forgot a transfer when a repeat was refused, on the theory that its client now knew. But the caller may have gone, or be anyone who has seen the transfer.

**Fix.** No refusal removes a transfer. It is sent again until its minute is up, which a refused repeat does not lengthen.

**Cost.** At first such a repeat was told of the refusal, which [caused another bug](eth-refused-transfer-executes-after-a-top-up.md).

**Test.** `TestARefusedRepeatDoesNotEndTheResends`.
