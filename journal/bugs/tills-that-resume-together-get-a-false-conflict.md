# Tills that resumed together were told of a fork that never was

> Area: clients.

**Found by** an independent test of [an earlier fix](shorter-side-is-a-mere-gap-at-a-node-from-a-snapshot.md), which had caused it: `clients/tills-that-resume-together-get-a-false-conflict`.

**How it showed.** After a forced restart that undid nothing, 60 subscribers resumed at once at a read node from a snapshot. 35 got `ErrConflict`.

**Cause.** The node asks its upstream four questions at a time. It took a question that it never got to ask for one that nobody could answer.

**Fix.** Without an answer it refuses the subscription as `overloaded`, and the client tries again. A read node in between says that it has had none by `kept_later`.

**Cost.** One more field in `kestrel_epochs`. Such a subscriber gets only stale heartbeats for as long as the upstream takes over a second, or the four places are taken.

**Test.** `TestFollowTellsAForksShorterSideFromAGapAtANodeFromASnapshot` in `client`, whose upstream is busy for 5 s.
