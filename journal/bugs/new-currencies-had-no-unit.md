# Seven currencies got no smallest unit

> Area: ledger.

**Found by** an independent test of the ledger.

**How it showed.** `genesis --currency VES` made a chain that takes millionths. So did MRU, SLE, UYW, VED, XCG and ZWG.

**Cause.** The library that tells a currency's code from any other predates them.

**Fix.** The command lists them itself, for a genesis of version 4. One of version 3 stays as it was, since building it again must give the same chain id.

**Cost.** A running chain in such a currency still needs `act draft unit`.

**Test.** `TestANewCurrencyHasAUnitUnlessThatWouldChangeAnOldChainsID`.
