# A validator reported nothing missing while it lacked the hashes of skipped blocks

> Area: storage.

**Found by** an independent test of the operator's tools, by reading. It has no script: the hashes of seven minutes come in one answer, so it takes a chain of many days to show on real processes.

**How it showed.** In a test that lost the answers with tiles, four disks were replaced in turn. None had the hashes that a proof of descent needs, and none said so.

**Cause.** `kestrel_missing_blocks` counted only blocks. A validator that prunes may have those within seconds, while it needs a quarter of an hour for the hashes of 90 days.

**Fix.** While it wants a tile, the metric is at least 1, and the validator counts as no holder when another is to be removed. That ends when every other validator has said that it lacks the tile, so hashes that are lost for good block nothing. It goes on asking.

**Cost.** Replacing a disk takes until the hashes have come. If some are lost, the metric stays at 1 after a start until every validator has answered.

**Test.** `TestHashesCountAsMissingWhileAValidatorMayHaveThem` in `internal/protocol/consensus`, and `TestAValidatorThatAwaitsHashesIsNoHolder` in `internal/node/backfill`.
