# Records tied up money beyond a freeze, or a key's rights

> Area: ledger.

**Found by** an independent test of the ledger's rules.

**How it showed.** A frozen account with 1,000.00 made links and cancelled them. After 204,600 cancellations, in 30 s, its reserves equalled its balance, and a seizure of 5.00 was declined with `storage_reserve`.
A till's key that could only capture did the same to its shop in 25 s, for 90 days.

**Cause.** A record raises its owner's reserves, which is a way to spend. But a freeze binds only legs above zero, and the bound of two reserves only keys with a budget.

**Fix.** Lanes refuse a link's cancellation, an admission to a home and an authorization, once the account has used half of its free storage, if it is frozen or the key could not spend its money. The rule is `chain.CheckRestrictions`.
The other half is for what lanes have accepted but not yet executed. A mandate without a budget is left alone, since it can give the whole balance away in any case.

**Cost.** Such a key is denied at 8 MiB on a quiet chain, where the ledger would have let it reach 16 MiB for free. A payment without details pays one comparison.

**Test.** `TestTheRestrictionsOnEveryKindOfPayment` and `TestAFrozenAccountKeepsAtMostTwoReservesFromASeizure`.

**In the ledger.** A validator that lies passes those refusals, and an account can raise its reserves before it is frozen. So in [version 6](../version-6.md) a seizure ignores the reserves, and such a key is held to two.
The tests are `TestFromVersion6NoLaneHelpsAFrozenAccountBeyondASeizure` and `TestWhatVersion6Changes`.
