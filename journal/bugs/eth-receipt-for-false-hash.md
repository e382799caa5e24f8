# A hash with four bytes changed got a real transfer's receipt

> Area: answers.

**Found by** an independent test of the ledger: `ledger/eth-receipt-for-false-hash`.

**How it showed.** `eth_getTransactionReceipt`, `eth_getTransactionByHash` and `kestrel_payment` answered for any hash that differed from a real one only in its first four bytes. A shop that credits each hash once could be shown one deposit as many.

**Cause.** A transfer's id is its hash with those bytes overwritten. The look-ups went by the id, and never compared the hash.

**Fix.** Every look-up by a hash asks `Transfer.Is` of what it finds, in the node and in the index. The outbox is keyed by the whole hash.

**Cost.** None.

**Test.** `TestOnlyTheWholeHashNamesATransfer` in `internal/node/eth`, and `TestAHashThatSharesATransfersIDDoesNotGetItsReceipt` in `internal/node/rpc`.
