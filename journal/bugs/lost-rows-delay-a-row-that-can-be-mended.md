# Lost rows delayed the mending of a newer one, and with it all pruning

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/lost-rows-delay-a-row-that-can-be-mended`. [An earlier fix](lost-rows-hold-up-all-mending.md) was incomplete.

**How it showed.** An archive lost 30 old blocks that nobody had, and one newer header that every validator had. Mending that took 254 s, and the validators did not prune meanwhile.

**Cause.** A pass of repairs ends at the first partial block that nobody has. Among those that had failed equally often it took the last to be found first, and the old rows were found later.

**Fix.** It takes the newest first, which the others are the likeliest to hold.

**Cost.** An old row that can be mended waits for one attempt at each newer one that cannot.

**Test.** `TestANewerRowIsMendedBeforeOlderOnesThatWereFoundLater` in `internal/node/backfill`.
