# A start from increments served a checkpoint whose head was damaged

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** One bit flipped in the head of a killed validator's latest checkpoint. It started without a word, and then gave out proofs of absence that did not verify. With the bit in the block's number, one such question made it panic.

**Cause.** A head was verified only when its ledger was loaded. A start from increments verifies the last increment's head, and skipped the checkpoint's, which it went on serving.

**Fix.** A start verifies the head of every checkpoint that it keeps, since each may come to be served. That costs one certificate each.

**Test.** `TestAStartFromIncrementsServesNoCheckpointWhoseHeadIsDamaged`.
