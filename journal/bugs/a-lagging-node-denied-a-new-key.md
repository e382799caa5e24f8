# A lagging node denied a new key for good

> Area: answers.

**Found by** an independent test of the clients.

**How it showed.** A key that had just been authorized got `key_unknown`.

**Cause.** The clients believed a denial that had lasted 200 ms. But a validator is current with a partial block that is 450 ms old, and its read node for 420 ms more.

**Fix.** A denial must last a second. A node that lags further is stale, and answers `behind`.

**Cost.** A true denial takes 800 ms longer, and two more sends.

**Test.** `TestANodeThatLagsWithoutBeingStaleDeniesNothingForGood`, and its like in the SDK.
