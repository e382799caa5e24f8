# A new index refused for good to watch a request

> Area: index.

**Found by** CI, where `TestANewMembersRequestCanBeWatchedAtOnce` failed now and then.

**How it showed.** Just after its first start, the index answered `invalid_request`, as if the request were for another chain.

**Cause.** It had yet to save its chain's id. On an empty chain it called itself current meanwhile, since a node had no block that it lacked.

**Fix.** Until it has saved the id, it is stale, and answers `behind`.

**Cost.** None.

**Test.** `TestAnIndexIsStaleUntilAWriterHasBegun` and `TestAnIndexThatHasNotSavedItsChainIsBehindAndRefusesNoRequest`.
