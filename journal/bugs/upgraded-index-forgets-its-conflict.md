# An upgraded index vouched for payments that a restart had undone

> Area: index.

**Found by** an independent test of two earlier fixes: `clients/upgraded-index-forgets-its-conflict` and `clients/upgraded-index-vouches-beside-its-abandoned-node`.

**How it showed.** An index that had saved a conflict dropped it when it was upgraded, and announced an undone payment. One that was upgraded during a halt went on calling an undone sale final, beside a node that showed it the restart.

**Cause.** Schema 5 added two epochs that an older build had not saved. Both defaults were the ones that trust most.

**Fix.** A conflict of an unknown epoch ends only after it has been found again. Rows of an unknown epoch count as older than every forced restart, for as long as no current node carries on from them.

**Cost.** On a chain that has ever had a forced restart, an index that is upgraded while its nodes are stale reports a conflict until one is current. An older build's conflict that is never found again needs a new database.

**Test.** `TestAConflictOutlastsAnUpgrade` and `TestAnIndexThatIsUpgradedDuringAHaltVouchesOnlyOnceANodeCarriesOn` in internal/index.
