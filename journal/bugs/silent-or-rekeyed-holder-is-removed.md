# A new key, or a restart without a silent validator, removed the last holder of the history

> Area: storage.

**Found by** a review of what the checks on removals leave out: `operator/rekey-removes-the-last-holder` and `operator/restart-removes-a-silent-holder`.

**How it showed.** Only one validator had block 1. An act gave its seat a key that was on another host, and took effect. While it was down, a restart that removed it was drafted with only a warning.

**Cause.** A lane checked only the edits that say "remove". The draft of a restart checked only the validators that answered.

**Fix.** A new key that the validator has not said it holds counts as its removal. The draft of a restart takes a silent validator to hold everything, as a lane does with one that it has never heard.

**Cost.** Where no named node holds the whole history, as when all prune, every restart that leaves a dead validator behind needs `--give-up-history`. The draft says so before anybody signs.
Replacing the key of a validator that is down needs another that lacks nothing and retains as much, or that flag.

**Test.** `TestANewKeyThatAValidatorHasNotLoadedCountsAsItsRemoval` in `internal/node/backfill`, and `TestARestartTakesASilentValidatorToHoldEverything` in `internal/cli`.
