# The chain could not be resumed from an archive node's folder

> Area: storage.

**Found by** independent tests of the operator's tools, of disks and of epochs: `operator/archive-node-cannot-resume-chain`, `disks/archive-node-cannot-revive` and `epochs/archive-node-cannot-restart-chain`.

**How it showed.** With all validators' disks lost, one was started on the archive's folder. The others never got its last partial blocks, and after `disk trust` all said `catching up` for ever.

**Cause.** An archive gets sub-blocks a second after their receipts, so of its last partial blocks it has only the headers. Those could not be sent as history, and without the lanes' marks nobody could propose or check a child.

**Fix.** History can travel bare, as headers and receipts. A follower that lacks its head's marks asks the proposer for them. A proposer that lacks them waits until every sub-block that they covered has expired, and then cuts a blank partial block, whose marks are zero.

**Cost.** The protocol allows blank partial blocks, and the links have a new version. Such a chain resumes no sooner than 5 s of chain time after its last block.
The signed payments that the archive had yet to fetch stay missing, and are reported so. Their receipts are kept. [They are now far fewer](archive-lacks-its-last-second.md).

**Test.** `TestTheChainResumesFromAnArchiveNodesFolder` and `TestAValidatorOnAnArchiveNodesFolderFollowsAProposerThatNeedsIt` in `internal/protocol/consensus`.
`TestAValidatorWithoutItsHeadsMarksTakesAnUnlockedTail` in `internal/protocol/consensus` shows that a validator whose head came from a snapshot gains from this too.
