# A node served its damaged checkpoint again and again

> Area: storage.

**Found by** an independent test of earlier leads: `leads-core/damaged-checkpoint-halts-pruning-chain`.

**How it showed.** A laggard that the majority needed rejected the same snapshot for ever. Restarting the sender set its whole folder aside.

**Cause.** The file was sent unchecked, and only the latest checkpoint was ever used.

**Fix.** Each piece is checked as it begins to be sent. A checkpoint that fails is given up, also at a start, and the one before takes its place.

**Cost.** A served piece is read twice, and hashed the first time. A node with only one checkpoint has none until it saves the next.

**Test.** `TestADamagedCheckpointGivesWayToTheOneBefore` in `internal/state/replica`.
