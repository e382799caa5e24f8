# A payout read 1.250 € as 1.25

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A payroll in whole euros, with commas between its cells, paid 1.25 for `1.250 €`.

**Cause.** The cells' separator was taken as proof of decimal points.

**Fix.** Only another amount in the file settles the notation.

**Cost.** A file whose only amounts with a point have three decimals is refused.

**Test.** `TestNoRowIsMisreadOrLeftOut` in `internal/table`.
