# Anyone could stop a running chain with a restart that was held back

> Area: strangers.

**Found by** an independent test of the epochs: `epochs/stranger-halts-the-chain-with-a-held-back-restart` and `epochs/stranger-gives-a-held-back-restart-to-a-read-node`.

**How it showed.** A forced restart came too late, and its holder would not begin it. A stranger copied it from `held_back` to `kestrel_restart` at a running validator, and the whole chain called itself abandoned.
Given to a read node, it stopped every client that listed that node.

**Cause.** Only the sender checked whether the chain had gone on: `act submit`, or a validator that named its restart as pending in a call. The receiver took any true proof.
So a caller that lied in its greeting could do the same, and so could a follower that was asked for history.

**Fix.** The receiver checks, in `LearnFromAnyone`. A node whose chain may have outrun a restart takes it only with a certificate of its epoch, unless it has halted on a fork or stopped for that restart.
A read node's `kestrel_restart` needs the certificate even if it has not gone on, since the chain still may. `act submit` fetches it from the nodes that it names when one refuses, and validators now show it to strangers too.

**Cost.** `kestrel_restart` has a new parameter, `beginning`. An older `act submit` cannot give a restart to a read node, or to a removed validator that has gone on.
Two ways stayed open, and were closed later: [a read node's neighbours](lying-neighbour-gives-a-read-node-a-held-back-restart.md), and [a chain that has reached the restart's epoch](held-back-restart-stops-a-chain-that-reached-its-epoch.md).

**Test.** `TestARestartThatMayHaveComeLateIsTakenOnlyWithItsBeginning` in `client`. `TestAStrangerNeedsTheBeginningOfARestartThatTheChainHasOutrun` and `TestACallerWhomTheRestartedChainDoesNotKnowIsShownItsBeginning` in `internal/node/epochsync`.
