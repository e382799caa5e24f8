# A crowd of shops stayed behind after their read node's restart

> Area: load.

**Found by** an independent test of the core: `s3-core/shops-stay-behind-after-a-read-nodes-restart`.

**How it showed.** 2,000 shops resumed at a read node that had been down for 12 s, at 2,000 payments a second. After 45 s the node was current, and 1,377 of them had heard nothing new.

**Cause.** Each subscription read and decoded its whole backlog alone, in one of a few turns. The others' backlogs grew meanwhile, so each cost more than the last.

**Fix.** Whoever has a turn takes along all the waiting subscriptions whose cursors it passes. Such a `convoy` reads, matches and encodes each event once.
A rider whose client does not keep up gets off, and waits again. The riders' work is bounded, so a crowd cannot keep a turn from others.

**Cost.** A turn holds ten decoded partial blocks, where it held one. The live stream is unchanged.

**Test.** `TestOneTurnServesACrowdWhatEachWouldHaveReadAlone` in internal/node/stream.
