# A damaged manifest or a lost log made a node call final payments expired

> Area: storage.

**Found by** independent tests of disks and of earlier leads: `disks/manifest-bit-false-expired` and `leads-core/lost-log-false-expired`.

**How it showed.** After one flipped bit, or with one log emptied, a validator started without a warning, lacked blocks in the middle of its history, and said that payments in them had expired unpaid.

**Cause.** Pebble takes a bad record for the end of its manifest, and replays whichever logs it finds. The node took a row that was missing for one that had never been written.

**Fix.** Every batch adds a row with its number, and removes that of the batch before. A hole leaves two rows, or takes the folder's identity with it. A start checks this read-only, and sets such a folder aside.

**Cost.** Two small changes in each batch, and format 6. A hole that a build with format 5 has already accepted is found only by `verify`.

**Test.** `TestLostWritesAreFoundBeforeAnythingIsChanged` in `internal/state/store`.
