# A proposer whose sub-blocks reached nobody halted the others, again and again

> Area: halts.

**Found by** independent tests of broken input and of histories under faults: `input/one-bad-uplink-halts-chain` and `history/choked-proposer-stalls-chain`.

**How it showed.** One validator's large packets vanished, or its uplink choked. A healthy majority stood for up to 5.6 s, while the same validator dead cost almost nothing.

**Cause.** It named sub-blocks that only it held. The followers took themselves to be late, and waited a second. It then had the longest log, so it won the next rounds. Nothing remembered that afterwards.

**Fix.** A follower has stalled once an append has waited for the usual timeout for a sub-block of the proposer's own lane, whatever appends follow. A proposer that is deposed while no peer
gets past such a partial block says that it is *choked*. It is then no candidate on the strength of its own entries, if the others are a majority, and has no turn for 10 s.
Late pulses from a peer that alone has a queue on its link no longer raise the tolerance for silence.
That cures the first script. The second took [another fix](choked-proposer-stalls-chain.md).

**Cost.** Protocol: a status has one more flag, which older builds refuse. A validator that stays broken may cost one failover in each 10 s.

**Test.** `TestAProposerWhoseSubBlocksReachNobodyIsReplacedAndPassedOver` in `internal/protocol/consensus`, where three validators stood for 4.1 s before the fix.
`TestAChokedProposerThatTheMajorityNeedsIsElectedAgain` guards the exception, and `TestOnePeersChokedLinkDoesNotRaiseTheTolerance` is in `internal/protocol/health`.
