# `verify --node` vouched for signed payments that the node did not hold

> Area: storage.

**Found by** an independent test of the operator's tools: `operator/verify-node-passes-without-bodies`.

**How it showed.** A read node that was meant as an archive, and held no sub-block, verified.

**Cause.** It fetched the sub-blocks from upstream for each call, and the answer did not say so.

**Fix.** `kestrel_block` takes the flag `local`, which `verify` sets. It waits up to 10 s for an archive's latest sub-blocks.

**Cost.** One more flag in the API.

**Test.** `TestSubBlocksAndEvidenceComeThroughAReadNode` in `internal/node/reader`, and `TestNodesAreAskedForTheirOwnSubBlocksAndOneFullBlockAtATime` in `internal/node/verify`.
