# An archive always lacked its last second's signed payments

> Area: storage.

**Found by** independent tests of resuming from an archive: `operator/archive-lacks-its-last-second`.

**How it showed.** After all validators' disks were lost and the chain had resumed from an archive's folder, nobody had the signed payments of its last blocks.

**Cause.** The archive asked for a partial block's sub-blocks only once that was final and committed, and looked only once a second.

**Fix.** It asks as soon as the stream shows a partial block, while the validators are still voting, and nodes answer an archive about what is not yet final. The sub-blocks wait in memory, and are stored
with the certificate. The older walk remains for whatever this misses.

**Cost.** Ten requests a second from each archive. The messages are the same, and a seed of an earlier build only answers as late as before.

**What is left.** Receipts come down the tree and sub-blocks from the seeds, so an archive whose seeds are far still locks blocks without them. One whose seeds are down [now asks its upstream](archive-outlives-its-seeds.md).
We weighed holding each certificate back until its sub-blocks have come. The folder would then be whole, but end earlier, and the chain that resumed from it would have undone final payments
where it now loses only their signatures. Only an archive whose word finality waited for could promise both, and that is a validator.

**Test.** `TestAnArchivesDiskHasEachLockWithItsSubBlocksAtOnce` in `internal/node/reader`.
