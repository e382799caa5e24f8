# After a forced restart, an archive could not prove its earlier receipts

> Area: clients.

**Found by** an independent test of the clients: `clients/archive-receipts-unprovable-after-a-forced-restart`.

**How it showed.** An archive had begun from a snapshot, and fetched the history before it. After a forced restart, a receipt from that history and a repeated refund stayed undecided.

**Cause.** The clients [want a path from such a receipt to the restart's base](undone-proof-below-the-base-verifies.md), and asked only the node that gave the receipt. A read node never got the tiles of hashes that a snapshot had skipped.

**Fix.** An archive makes the missing tiles from its headers, also one that exists already. Both clients take the path from any of their nodes, since it proves itself.

**Cost.** An archive reads its tiles once, and keeps one more row. History that nobody could supply held up the later tiles, until [a second fix](archive-without-the-genesis-proves-nothing-after-a-forced-restart.md).

**Test.** `TestAnArchiveCanProveTheAncestorsThatASnapshotSkipped`, `TestWhatSnapshotsSkippedIsRebuiltFromTheHistory` and `TestAClientTakesThePathToARestartFromAnyNode`.
