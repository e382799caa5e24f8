# One stray point multiplied a payout by a thousand

> Area: clients.

**Found by** an independent test of [the fix of its mirror image](one-stray-point-divides-a-payroll.md).

**How it showed.** Beside one hand-typed `9.50`, the cell `12,500` paid 12500 euros for 12.50, and `1 234,500` was read as 1234500. A rounded `1.2E+04` was accepted.

**Cause.** One cell still settled the notation, since euros always agree with the larger reading. A number could mix separators, and only one scientific format was known.

**Fix.** An amount with two readings gets the larger only if another, such as `1,250.50`, shows that the file groups its thousands with that mark. A number has one separator throughout, and no exponent has a plus sign.
We first refused the larger reading always. That also refused ordinary files, with `2,000` beside `1,250.50`. A pasted file in which that means 2 euros is still misread, as a person would misread it.

**Cost.** `2,000` is refused beside `9.50` alone: write `2000` or `2,000.00`. An exact `1e+05` is refused too.

**Test.** `TestNoStrayDecimalMultipliesAnAmount` and `TestASpreadsheetsScientificFormatIsRefused`.
