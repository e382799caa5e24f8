# A read node that needed a snapshot stayed with a stalled upstream

> Area: halts.

**Found by** an independent test of the read nodes: `epochs/read-node-far-behind-stays-with-a-stalled-upstream`.

**How it showed.** A new read node began with a seed that had stood still for over 30 s. It stayed stale for up to 10 s beside current neighbours, and threw their snapshots away.

**Cause.** It raced the late upstream. The other stream began with a snapshot, which only the upstream may send, and each new race put off the rules that would have made it move.

**Fix.** It moves without a race if the neighbour's signed head is so far ahead that a snapshot will come.

**Cost.** A node that is that far behind leaves a late upstream where it might have kept it, and its subscribers may then get a reset.

**Test.** `TestALateUpstreamIsRacedOnlyByANeighbourThatWillSendNoSnapshot` in `internal/protocol/tree`.
