# A payout left out the rows between two quotation marks

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** Ditto marks in a column of notes made five rows three, with exit code 0.

**Cause.** The first mark opened a cell that swallowed whole lines, in a column that nothing read.

**Fix.** A cell that spans lines is refused if an address stands between its separators.

**Cost.** None.

**Test.** `TestNoRowIsMisreadOrLeftOut` in `internal/table`.
