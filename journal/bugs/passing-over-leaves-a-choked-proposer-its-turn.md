# A choked proposer that named itself won the failover against it

> Area: halts.

**Found by** an independent check of clients' histories: `history/passing-over-leaves-a-choked-proposer-its-turn`.

**How it showed.** Of three validators two had just been deposed in turn. The third one's links then lost large packets. Nothing was final for 1.5 s, and the healthy lanes gave late verdicts and refused payments.

**Cause.** It [passed both others over](flapping-uplinks-in-turn-stall-three.md), named itself, and campaigned for the next round at once. The others still waited for its sub-blocks, and so did not answer.
When they gave up on it, they opened that same round for their failover. Its request was waiting there, so they elected it, and began their timeouts again.
Any proposer that names itself could do that. Passing over only made it common.

**Fix.** A leader that has named itself campaigns only once it has locked that block. Before, any lock in its term was enough.
In the script, the longest gap of five episodes fell from 1,524 to 699 ms.

**Cost.** A proposer that follows itself starts its election one round trip and one sync later. Over 40 seeds each of nine kinds of loaded runs, no row of the scorecard moved beyond its noise. No message has changed.

**Two leads that came to nothing.** Two validators once logged "taking over" for one round. That line is written when one campaigns, and not when it wins. Each candidate has a term of its own, and a voter backs one in each round.
A limit of 1,200 bytes on all links, TCP included, seemed to stall the chain for longer since d0762a25. In 16 such faults of 3 s, the longest gaps were 0.9 to 2.9 s with that commit, and 1.4 to 3.3 s on 0fdc1ac2.
Both dropped payments in every one, which was [a bug of its own](mtu-black-hole-for-both-drops-accepted.md).

**Test.** `TestAChokedProposerThatNamesItselfIsReplacedAtTheFirstTry` in `internal/protocol/consensus`.
