# Removed validators ran on beside a restart that had begun under an earlier build

> Area: finality.

**Found by** an independent test of the epochs: `epochs/shorter-side-runs-on-beside-a-restart-with-its-epoch`. [An earlier fix](running-chains-votes-begin-a-held-back-restart.md) had brought it in.

**How it showed.** The removed side had reached the number of a forced restart's epoch, and was the shorter. With all five validators in touch for 15 s, it made the same money final a second time.

**Cause.** A node ignores votes that its own epoch could have cast until it has locked their seq. The restarted side was meant to show its first lock, but an earlier build shows its latest, and after an upgrade the first lock since then was saved.

**Fix.** The doubt is about strangers, who can pass off votes. So a caller is believed if it holds a key of the node's present committee, which the restart keeps, and it has locked that seq since the restart.
A validator that was itself deceived has not, and so passes nothing on. At first its own vote had to be in the certificate too, which [was too much](kept-validator-from-a-snapshot-stops-nobody.md). Earlier builds already say all that in their greeting.
A node also looks in its store for the first lock since the restart, for those who hear only from strangers.

**Cost.** One stolen key of the present committee, with a restart that was held back and votes of the running chain, can now stop a validator that is behind, in version 1 of the protocol. Validators that lie are outside the design.

**Test.** `TestOnlyAVoterThatHasLockedItsRestartsBeginningStopsTheShorterSide` in `internal/node/epochsync`, and `TestANodeFindsTheBeginningThatAnEarlierBuildDidNotSave` in `internal/state/replica`.
