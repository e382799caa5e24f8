# An ended archive said that it missed nothing

> Area: storage.

**Found** by an independent test of the operators' tools. An archive was away for a chain's last seconds, and got those receipts from a read node. After the successor was announced, it reported no missing or lost blocks, although it lacked 500 signed payments. That report is the signal for deleting old folders.

**Cause.** The last ten seconds before the lock were taken to be on their way, and on an ended chain the lock never moves.

**Fix.** That allowance ends with the chain. While a chain only stands still, the archive is stale and never reports 0.

**Test.** `TestOnAnEndedChainAnArchiveMissesEvenItsLastSignedPayments`.
