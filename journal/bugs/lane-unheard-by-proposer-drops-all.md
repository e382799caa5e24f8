# A lane that the proposer did not hear accepted every payment, and all were dropped

> Area: load.

**Found by** an independent check of clients' histories: `history/lane-unheard-by-proposer-drops-all`.

**How it showed.** A validator started again while its link to the proposer alone was down, and that proposer kept its turn. The lane refused nothing, and 1,243 of its 1,350 payments were dropped in 12 s.
A pause, a partition or a new key did the same.

**Cause.** A proposer asks the others for the next 16 sub-blocks of a lane that it does not hear, counting from the last that it knows. After a start, and after each drop, a lane is numbered afresh. So every guess missed.

**Fix.** A validator that has a later sub-block than all that were guessed sends its latest. From that the proposer finds the rest. No message has changed.

**Cost.** At most one more sub-block for each such lane in each guess, which comes every 80 ms.

**Test.** `TestAProposerFindsALaneThatHasStartedAgainOutOfItsHearing` in `internal/protocol/consensus`.
