# `eth_estimateGas` refused null fields

> Area: answers.

**Found by** an independent test of the ledger, as a lead.

**How it showed.** A call with `"value": null` or `"data": null` was refused.

**Cause.** Those fields' types do not read a null.

**Fix.** A null counts as left out.

**Cost.** None.

**Test.** `TestAnEstimateTakesNullForAMissingField`.
