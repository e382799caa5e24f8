# A chain that resumes from an archive lacks the signed payments of its last moments

> Area: storage.

**Still open.** Every receipt and balance that the archive had is kept.

**Found by** an independent test of resuming from an archive: `operator/known-archive-lacks-its-last-round-trip`.

**How it shows.** All validators' disks are lost at once. The archive, 300 ms away, has locked partial blocks whose sub-blocks were still on their way.

**Why no fix is complete.** A payment is final once a majority of validators has it. If those all vanish at that moment, no byte of it has reached a distant archive, whatever is sent and in whichever order.
Only waiting for the archive before finality could promise that, which makes it a validator that the chain cannot do without.

The choice that is left is what the folder says about that last moment. It could be whole, if the archive held back each lock until its sub-blocks had come, or if they came in front of it in the stream.
It would then end earlier, and the resumed chain would undo final payments of which it now loses only the signatures. The script would pass, and more would be lost.
[Two](archive-lacks-its-last-second.md) [fixes](archive-outlives-its-seeds.md) have shortened the moment to a round trip.

**Asking ahead.** The round trip itself was needless. An archive whose seeds are all far now asks for the next few partial blocks before they exist, and a validator answers each as soon as it shows it.
On a virtual clock, with a round trip of 300 ms, one payment in each partial block and a lock 30 ms after it, we cut the link at ten moments. The archive lacked the sub-blocks of 4.7 locked partial blocks on average, and with a prototype of this change of none.

**What is left.** Sub-blocks are three times the size of receipts and take another connection, so under load they can still arrive after the lock. So they do from a busy seed, from one of 0.2.0 or another archive, and in a backlog.

**Cost.** A new kind of request, which 0.2.0 refuses; the archive then asks as before. A validator holds up to 64 of them open, for 2 s at most. Once in ten seconds for each seed that is late, the archive waits up to 500 ms in vain and fetches a few partial blocks twice. An archive with a near seed sends none.

**Test.** `TestAFarArchiveHasTheSignedPaymentsOfAllThatItHasLocked` in `internal/node/reader`. `TestKnownIssueAnArchiveLocksBlocksBeforeItHasTheirSignedPayments` there shows what is left.

**What was open at commit 55fcbc4c.** Under load, or from a busy seed, an archive can get signed payments after it has locked their receipts. If it is the last copy, the newest are lost. Their receipts and the balances are kept. Shown by `TestKnownIssueAnArchiveLocksBlocksBeforeItHasTheirSignedPayments`.
