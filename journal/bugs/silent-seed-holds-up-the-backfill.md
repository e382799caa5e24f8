# A silent seed held up the backfill

> Area: storage.

**How it showed.** Seeds were asked in turn. One that sent nothing cost its whole patience, at the start and whenever its time of being shunned was over: 5 s for old history, and 2 s for an archive's latest sub-blocks.

**Fix.** A seed that is not known to respond gets 250 ms to begin its answer. Then a second is asked too, and the first to begin is read.
We did not hedge every question: seeds answer late when they are busy, and would then get twice the work. So a seed that falls silent still costs its patience once.

**Tests.** `TestASilentFirstSeedCostsOnlyItsHeadStart`. `TestAFrozenSeedIsSoonGivenUpButNotASlowOne` allowed two questions of 10 s for its two frozen seeds, and counted on both being lost. It now allows one.
