# One late pulse from a choked proposer slowed the next failovers

> Area: halts.

**Found by** an independent test of histories under faults: `history/choked-proposer-stalls-chain`.

**How it showed.** A proposer's uplink shrank to 0.3 Mbit/s. In about a third of 18 such faults nothing was final for 1.2 to 1.5 s, and payments were refused.

**Cause.** The tolerance for silence learns from late pulses, [unless their sender alone has a queue](one-bad-uplink-halts-chain.md). But the first late pulse comes before any heartbeat has shown that queue.
It raised the tolerance by about 250 ms for up to 8 s. A failover waits that long twice: to give up on the proposer, and for its report, which is stuck in the same queue.

**Fix.** Lateness is remembered for each peer, and forgotten once that peer turns out to have a queue of its own, or is no longer live. A busy host and a lossy network still raise the tolerance.
In the script the longest gap between final blocks fell from 1,530 to 795 ms, where 500 is usual.

**Cost.** None that was measured. The choked validator's own lane still refuses payments.

**Test.** `TestALatePulseIsForgottenOnceItsLinkTurnsOutToBeChoked` in `internal/protocol/health`.
