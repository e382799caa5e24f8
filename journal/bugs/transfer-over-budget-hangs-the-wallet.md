# A transfer over its key's budget hung the wallet

> Area: answers.

**Found by** an independent test of Ethereum's libraries.

**How it showed.** Two transfers of 6.00 were sent at once under a budget of 10.00. The second got a hash and never a receipt, and for a minute a payment of 1.00 was refused as "nonce too high".

**Cause.** A denied transfer is void, so it leaves no receipt and keeps its nonce. The node went on sending it, and counted it in the pending nonce.

**Fix.** Once its sends have lapsed, the node gives up a denied transfer and those behind it. The receipt's answer is then an error with the reason, as it is for one that is given up after a minute. Counting the budget in the lane would not have covered a stop or a revocation. Status 0 would need a new rule of the ledger.

**Cost.** None that is known. It was not timed.

**Test.** `TestATransferOverItsBudgetEndsAndFreesItsNonce`.
