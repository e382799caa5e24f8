# An archive followed the chain on without the signed payments

> Area: storage.

**Found by** independent tests of resuming from an archive: `operator/archive-outlives-its-seeds`. It had been left open as [part of another bug](archive-lacks-its-last-second.md).

**How it showed.** The only seed with signed payments died a second before the other validators. The chain resumed from the archive's folder, and three blocks had lost theirs.

**Cause.** The stream comes from any node of the tree, and the sub-blocks came only from seeds that held them.

**Fix.** While no seed is of use, an archive asks its upstream. A plain read node passes a request for sub-blocks to its own upstream, two at a time, if the caller is inside `trusted-networks`. So they come by the way that the stream does.

**What is left.** They still come a round trip after the stream, and some seconds after it while the archive works off a backlog or waits for a seed that has just frozen: `operator/known-archive-lacks-its-last-round-trip`.
Sending them with the stream would shorten that, but no node that finality does not wait for can be sure of the last moment.

**Cost.** An archive's traffic can now pass through read nodes, and reach a validator that is not its seed.

**Test.** `TestAnArchiveGetsSubBlocksThroughAPlainReadNode` in `internal/node/reader`, and `TestTheUpstreamIsAskedOnlyWhileNoSeedIsOfUse` in `internal/node/backfill`.
