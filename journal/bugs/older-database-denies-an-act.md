# A database that 0.2.0 had filled denied acts that took effect

> Area: index.

**Found by** the author of [the fix for new databases](paid-act-is-called-expired.md).

**How it showed.** The index answered `not_found` for a change of a cap from before its upgrade, so `kestrel receipt` called that expired once the nodes had pruned it.

**Cause.** The index did not know that its earlier rows were chosen by another rule.

**Fix.** The migration notes the time. An unknown id that could have executed by then gets `not_held`, which `kestrel receipt` no longer takes for a no.

**Cost.** An act's id looks like a purchase's. So given only the id of a pruned purchase from that time, the command cannot say that it expired. A payer who has the purchase still can.

**Test.** `TestADatabaseOfThePreviousReleaseDeniesNoActThatItLeftOut`.
