# The time of forged sends revealed a key's budget

> Area: strangers.

**Found by** an independent test of the API.

**How it showed.** At a private node, a batch of forgeries took 3.5 ms if their amount was within a key's budget, and 5.3 ms if not. A stranger bisected the budget to the cent in 15 s.

**Cause.** The node checked a signature itself only if the ledger would deny the key.

**Fix.** For a caller who may not read every account, the node checks each payment's signature before it reads the account.

**Cost.** One more signature check on the path of each such payment. Open nodes, and tokens without limits, have none.

**Test.** `TestAForgeryIsRefusedAtTheSameStepWhetherOrNotItsKeyIsAllowed`.
