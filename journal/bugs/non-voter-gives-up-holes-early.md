# A validator without a vote could call blocks lost before all had reported

> Area: storage.

**Found by** reading the code. It has no script, and was not shown on real processes.

**How it showed.** In a test, such a node moved its holes from `kestrel_missing_blocks` to `kestrel_lost_blocks` after hearing two of three voters. The third might have had them.

**Cause.** It counted itself among the voters that lack the same.

**Fix.** Each voter but the node itself must have reported those holes.

**Cost.** None.

**Test.** `TestAValidatorThatIsNoVoterWaitsForEveryVotersHoles` in `internal/node/backfill`.
