# A hold was placed that could not be captured

> Area: ledger.

**Found by** an independent test of the ledger.

**How it showed.** A hold with a part for a frozen seller was paid, and each capture was declined.

**Cause.** A hold has one leg, and only legs met the rules about freezes and new accounts.

**Fix.** From [version 4](../version-4.md) a hold is declined if its capture in full would be: for a frozen part, a frozen payee with parts, or a new account below the reserve.

**Cost.** A hold looks up the accounts of its parts. If one is new, the hold is executed in its turn and not side by side.

**Test.** `TestAHoldWithAPartForAFrozenAccountIsDeclined` and `TestAHoldIsPlacedExactlyIfItCanBeCaptured`.
