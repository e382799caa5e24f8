# One shop's replay stalled the index

> Area: index.

**Found by** an independent test of the index (`index/replay-stalls-index`).

**How it showed.** Replaying one message by date stopped the index for 2.3 s, since other shops had 2.6 million in that period.

**Cause.** One statement read every endpoint's messages, on the writer's connection.

**Fix.** A replay finds the endpoint's own messages by a new index, on a connection for queries, and changes 2,000 in each transaction.

**Cost.** One more index on `messages`. A replay that fails may have been done in part; repeating it is harmless.

**Test.** `TestALongReplayGoesInBatchesAndLeavesOthersAlone` holds the batches, and the script the time.
