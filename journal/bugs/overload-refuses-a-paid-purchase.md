# In an overload, a repeat of a paid purchase was refused

> Area: answers.

**Found by** an independent test under load.

**How it showed.** All of 40 repeats got `overloaded` in place of the receipt.

**Cause.** A send was shed before it was looked up.

**Fix.** A send that is to be shed is first looked for in the ledger's memory.

**Cost.** One look-up in memory for each refused send.

**Test.** `TestAnOverloadedLaneRefusesNoPaidPurchaseAndLeavesAnOpenSendInDoubt`, which had expected the refusal.
