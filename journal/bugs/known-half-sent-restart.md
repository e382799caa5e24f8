# A restart that had reached one node undid the running chain when that node returned

> Area: finality.

**Found by** the project's own reviews, and shown on real processes by `epochs/known-half-sent-restart`.

**How it showed.** Five validators stalled. A forced restart that kept two reached only one, which went down. The other three resumed, and finalized a payment. When the holder returned, the two began the restart, and the payment was gone.

**Cause.** A consent said that the chain stood still, but nothing asked again when the restart began, which could be much later.

**Fix.** Until a restart has locked a block, its validators ask in every call whether the chain has gone on from the base. One that is shown a certificate which descends from the base saves it, passes it on, takes no part in the epoch, and keeps the restart's proof from other validators. A forced restart allows four seconds for those calls once enough validators are in touch.

One case cannot be fixed. In one history the removed validators were destroyed. In another they finalize payments where no kept validator can reach them. The kept ones receive the same messages in both, and in the first the restart must begin. That is the loss which the signers of a forced restart accept: `epochs/known-forced-restart-out-of-reach`.

**Cost.** A forced restart takes four seconds longer. A thief with a majority of the old keys can hold it back until the firewall shuts the thief out. The calls have a new format.

**Test.** `TestARestartDoesNotBeginOnceAValidatorHasSeenTheChainGoOn`, `TestARestartThatTheChainHasOutrunStopsNobodyUntilItHasBegun` and `TestTheLosingSideOfAForkDoesNotOutrunARestart`.
