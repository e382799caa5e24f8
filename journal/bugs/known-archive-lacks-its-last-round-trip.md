# A chain that resumes from an archive lacks the signed payments of its last moments

**Still open.** Every receipt and balance that the archive had is kept.

**Found by** an independent test of resuming from an archive: `operator/known-archive-lacks-its-last-round-trip`.

**How it shows.** All validators' disks are lost at once. The archive, 300 ms away, has locked partial blocks whose sub-blocks were still on their way.

**Why no fix is complete.** A payment is final once a majority of validators has it. If those all vanish at that moment, no byte of it has reached a distant archive, whatever is sent and in whichever order.
Only waiting for the archive before finality could promise that, which makes it a validator that the chain cannot do without.

The choice that is left is what the folder says about that last moment. It could be whole, if the archive held back each lock until its sub-blocks had come, or if they came in front of it in the stream.
It would then end earlier, and the resumed chain would undo final payments of which it now loses only the signatures. The script would pass, and more would be lost.
[Two](archive-lacks-its-last-second.md) [fixes](archive-outlives-its-seeds.md) have shortened the moment to a round trip.

**Test.** The script, which is expected to fail, and `TestKnownIssueAnArchiveLocksBlocksBeforeItHasTheirSignedPayments` in `internal/node/reader`.
