# The alert for a majority at risk counted validators that could not vote

> Area: halts.

**Found by** independent tests of the operators' tools and of the epochs: `operator/majority-at-risk-silent` and `epochs/removed-validator-silences-majority-alert`.

**How it showed.** With a hung disk on one of three validators, or with a removed validator still running, the chain was one failure from a halt, and no page came.

**Cause.** `kestrel_live_peers` counted who was in touch, and froze at a validator that had lost its seat.

**Fix.** It counts the peers that [can vote now](hung-disk-counts-as-ready.md), and is 0 at a validator that cannot.

**Cost.** The metric means something else. `kestrel_peer_up` still says who is in touch.

**Test.** `TestOnlyValidatorsThatCanVoteCountTowardsAMajority` and `TestAValidatorWithoutASeatCountsNoPeers` in `internal/node/validator`.
