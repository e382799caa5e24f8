# A lane said "never" because of a partial block that was then revoked

> Area: answers.

**Found by** an independent test that followed up leads in the core: `leads-core/never-retry-on-provisional-state`.

**How it showed.** On the losing side of a split, a transfer got `nonce_too_low` and an act `act_version_used`. After the heal the same requests were paid.

**Cause.** A lane judges by the provisional head, and those codes always say `retry: never`.

**Fix.** Such a refusal stands only if the locked state gives the same one. Otherwise it is the new error `unsettled`, which says `retry: later`. That covers every refusal of an act by the state, a transfer's rival in the lane, and `overflow`.

**Cost.** One new error code. A transfer no longer gets `nonce_reused`. Ethereum's clients see the same words as before.

**Test.** `TestALaneSaysNeverOnlyOfWhatIsLocked` in `internal/protocol/consensus`, and `TestAnAmountOverflowsForGoodOnlyByTheLockedCaps` in `internal/node/rpc`.
