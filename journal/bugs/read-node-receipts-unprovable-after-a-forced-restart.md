# A read node that had missed a forced restart could prove none of its earlier receipts

> Area: clients.

**Found by** an independent test of the clients: `clients/read-node-receipts-unprovable-after-a-forced-restart`.

**How it showed.** A read node was down during a forced restart that lost nothing, and came back by a snapshot. It called its earlier payments final, but both clients left them undecided, and a repeated refund never returned.

**Cause.** The clients want a path from such a receipt to the restart's base. That takes the base's tile of hashes, which the snapshot had skipped. [The earlier fix](archive-receipts-unprovable-after-a-forced-restart.md) made tiles again only on archives.

**Fix.** Any read node that cannot make the path asks its upstream, which may ask its own, and checks the answer. It no longer matters why the hashes are missing.

**Cost.** Such a call waits for up to a second, and takes one of the node's four places for questions to its upstream. If no node on the way to the validators has the hashes, there is still no path: one that prunes keeps them for 90 days.

**Test.** `TestAReadNodeThatSkippedTheHashesGetsThePathToARestartFromItsUpstream` in internal/node/reader.
