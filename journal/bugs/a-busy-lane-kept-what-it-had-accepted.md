# A busy lane kept accepted payments past their last slot

> Area: load.

**Found by** our runs on forty hosts, where an overload without a fault dropped about 2,000 accepted sends. The hosts' logs cannot prove that this was their cause.

**How it showed.** [Simulated overloads of uneven hosts](../tracing-overload-drops.md) dropped a few sub-blocks of one lane at a time.
In one, six payments were accepted at 14.45 s, and their sub-block was cut 615 ms after its last slot had ended.

**Cause.** A lane cuts on the proposer's beat, so an accepted payment waits for up to 100 ms. The same loop executes partial blocks, and began one although payments were waiting.
In an overload that is 100 ms of work, or several times as much on a host that has just slowed down or has several to do. Nobody else knew of the payments, so no proposer waited for them.

**Fix.** A lane sends what it holds before any execution that would take over 25 ms at its recent speed.

**Cost.** Up to one more sub-block for each partial block, from validators that spend over a quarter of their time executing. Otherwise one comparison for each partial block.
A process that is stopped just after an acceptance can still lose it.

**Test.** `TestALaneSendsWhatItHasAcceptedBeforeALongExecution` in internal/protocol/consensus.
