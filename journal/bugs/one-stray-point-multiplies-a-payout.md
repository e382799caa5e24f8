# One stray point multiplied a payout by a thousand

**Found by** an independent test of [the fix of its mirror image](one-stray-point-divides-a-payroll.md).

**How it showed.** Beside one hand-typed `9.50`, the cell `12,500` paid 12500 euros for 12.50, and `1 234,500` was read as 1234500. A rounded `1.2E+04` was accepted.

**Cause.** One cell still settled the notation, since euros always agree with the larger reading. A number could mix separators, and only one scientific format was known.

**Fix.** An amount with two readings never gets the larger. A number has one separator throughout, and no exponent has a plus sign.
Asking for more cells that agree would still have misread a file that was pasted together from two sources.

**Cost.** `2,000` is refused even beside `1,250.50`: write `2000` or `2,000.00`. An exact `1e+05` is refused too.

**Test.** `TestNoOtherCellMultipliesAnAmount` and `TestASpreadsheetsScientificFormatIsRefused`.
