# After the chain was resumed from backups, the index announced payments that were undone

> Area: index.

**Found by** an independent test of the operator's tools: `epochs/index-announces-what-disk-trust-undid`.

**How it showed.** All disks were lost, and `disk trust` resumed the chain from backups that were 40 s old. Ten seconds later the index sent a webhook for a final payment whose money had been spent again.
It reported no conflict, and `kestrel watch` said that no current node was in reach. Both would have gone on so for as long as the backups were old.

**Cause.** A cursor that is ahead of a node waits until the node has that seq, and only then is its hash compared. No restart had said that those blocks were given up.

**Fix.** A current node is at most about a second behind its chain. So if a cursor's lock is over 50 partial blocks, or five seconds, beyond its head, it answers with a conflict. Every subscriber gets that, the index included.
The node cannot wait and see, since a client soon leaves one that tells it nothing, and a cursor has no date.

**What is left.** If fewer were undone, the hashes show the conflict once the chain is as long, within five seconds.

**Cost.** A node that called itself current while it was five seconds behind would report a false conflict, if no other node in the client's list carried on.

**Test.** The script, and `TestFollowSaysWhenACurrentChainIsFarShorterThanWhatWasFinal` in `client`.
