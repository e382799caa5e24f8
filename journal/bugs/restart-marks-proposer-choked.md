# A peer's restart made a healthy proposer take itself for choked

> Area: halts.

**Found by** an independent test of the core: `history/restart-marks-proposer-choked`, which shows it by chance.

**How it showed.** After a peer had restarted, a healthy proposer sometimes logged that its sub-blocks reached nobody, and [gave up its turns](one-bad-uplink-halts-chain.md) for 10 s.

**Cause.** A proposer was choked if, as it left its round, no peer had reported its latest partial block with a sub-block of its own. A restart opens rounds, and that had two innocent causes.
The only live peer might be the restarted one, which takes no entry from below its fence. Or the peers had the partial block, and their reports were still on the way.

**Fix.** It takes a live peer that votes to make a proposer choked. And the rest ends as soon as another leader has built on all that the proposer sent.
In the second case the warning still appears, followed by a line that takes it back. To wait for better news before deciding would let a proposer that really is choked win the failover.

**Cost.** A proposer that really is choked while no peer votes is not marked, so the election passes it over only after three rounds.

**Test.** `TestAPeersRestartLeavesNoHealthyProposerChoked` in `internal/protocol/consensus`, with one story for each cause.
