# An index that knew of a fork still called undone payments paid

> Area: index.

**Found by** an independent test of the index (`index/webhooks-for-undone-payments`).

**How it showed.** After a forced restart had undone five sales, the index said so in its status, and then sent their webhooks at the level `final`.

**Cause.** A conflict only made the index stale, and a stale index is trusted about all that is locked.

**Fix.** This was already cured when the bug was reported. The index saves the conflict in its database, sends nothing meanwhile, and answers `conflict` to every question about money.

**Cost.** An index in conflict is of no use until its database is filled anew.

**Test.** `TestAnIndexWhoseChainWasUndoneAnswersNothingAboutMoney`.
