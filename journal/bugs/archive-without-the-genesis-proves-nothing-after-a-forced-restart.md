# An archive that could not get the first blocks never made its tiles

> Area: clients.

**Found by** an independent test of the clients: `clients/archive-without-the-genesis-proves-nothing-after-a-forced-restart`.

**How it showed.** An archive joined validators that had pruned their first blocks. After a forced restart, the payments that it had fetched were undecided.

**Cause.** It made tiles only between two attempts to fill its gap, and the attempt never ended. It would also have waited for ever at the first tile.

**Fix.** It makes tiles whenever its seeds have nothing to give, passes over those that it lacks headers for, and tries them again once more history has come. For the rest it [asks its upstream](read-node-receipts-unprovable-after-a-forced-restart.md).

**Cost.** An archive with a hole reads the tiles above the hole again at each start, and after it has fetched more history: 28 MB for each day of the chain.

**Test.** `TestAnArchiveThatCannotGetTheFirstBlocksProvesTheLaterOnes` in internal/node/backfill, and `TestHistoryThatNobodyHasDoesNotHoldUpLaterTiles` in internal/state/ancestry.
