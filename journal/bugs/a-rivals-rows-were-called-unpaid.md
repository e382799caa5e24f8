# Rows that another run had paid were called unpaid

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** Two runs of one payout overlapped, and the key's budget was just the total. All rows were paid, but one run ended as denied, and listed rows as `unpaid`.

**Cause.** A run looked for its rival's rows only after `already_paid` or `payout_changed`. A spent budget denies a row before either.

**Fix.** After any failure a run reads its open rows again, and waits for a rival if it finds one. If the payout's record still counts more rows than it knows of, its unpaid rows become `undecided`.

**Cost.** A run that fails reads its open rows once more.

**Test.** `TestRowsThatARivalPaidWithTheWholeBudgetAreNotCalledUnpaid`, and its like in the SDK.
