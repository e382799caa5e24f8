# During a halt an archive never got its last signed payments

> Area: storage.

**Found by** an independent test of earlier leads: `leads-core/archive-never-gets-last-minute`.

**How it showed.** An archive caught up with a halted chain, fetched no sub-blocks, and reported none missing.

**Cause.** History was fetched and served only by nodes that were current. The gauge left out the last 600 partial blocks.

**Fix.** A node that has locked nothing for 2 s counts as idle. The gauge leaves out only the last 10 s, and is at least 1 on a node that is not current.

**Cost.** Backfill may use the links during a halt.

**Test.** `TestAnArchiveFetchesItsLastSubBlocksWhileTheChainIsHalted` in `internal/node/reader`.
