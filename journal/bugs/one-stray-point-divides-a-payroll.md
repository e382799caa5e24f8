# One stray point divided a payroll by a thousand

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** In a file of whole euros, one cell `99.50` made `2.400 €` pay 2.40.

**Cause.** A single amount could settle the notation for all ambiguous ones.

**Fix.** The currency must suggest the same reading: three digits are decimals only in one that has three, such as the dinar, and [thousands only in others](one-stray-point-multiplies-a-payout.md).
Two like faults went with it. `1.23E+05`, which a spreadsheet has rounded, is refused, and columns such as `Ccy` and `Currency code` are checked too.

**Cost.** An amount of 1.125 euros must be written with four decimals.

**Test.** `TestNoRowIsMisreadOrLeftOut` and `TestThreeDigitsAreDecimalsInACurrencyThatHasThree`.
