# A payout ignored its column of currencies

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A row of 400000 JPY was paid in EUR.

**Cause.** A currency was looked for only beside an amount.

**Fix.** A column `currency` must be empty or name the chain's, in payouts and in opening accounts.

**Cost.** None.

**Test.** `TestNoRowIsMisreadOrLeftOut` in `internal/table`.
