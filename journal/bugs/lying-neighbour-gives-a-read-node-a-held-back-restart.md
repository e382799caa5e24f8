# Any neighbour could stop a read node with a restart that was held back

> Area: strangers.

**Found by** reading [an earlier fix](stranger-replays-a-held-back-restart.md), and shown by `epochs/lying-neighbour-gives-a-read-node-a-held-back-restart`.

**How it showed.** A stranger copied a restart that had come too late, and sent it down a link of the tree. The read node called itself abandoned for good, and a wallet that listed it behind two current validators could not pay.

**Cause.** Only the sender checked that a restart had begun. The read node took any true proof, even from a neighbour that it did not follow.

**Fix.** Proofs that end with a restart come with a certificate of its epoch, and `LearnBegun` takes none without. The read node's `kestrel_restart` uses the same function.
A validator holds back the restart's first partial blocks until one is locked, so that it sends no header which its followers cannot verify.

**Cost.** Format: that message has one more field. Nodes of both builds still link, but each refuses the other's news of a restart. Read nodes hear of a restart one round of votes later.

**Test.** `TestAReaderTakesNoRestartFromALiarUntilThatHasBegun` and `TestAReaderKeepsItsUpstreamWhileARestartHasOnlyProposed` in `internal/node/relay`.
