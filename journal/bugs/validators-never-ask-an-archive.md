# A validator could not fetch history that only an archive node had

> Area: storage.

**Found by** reading the sources of the backfill: `operator/validators-never-ask-an-archive` shows it.

**How it showed.** A validator whose `retain-bodies` was raised reported missing blocks for good, although an archive had them.

**Cause.** A validator asked only its peers and removed validators, and knew the address of no archive.

**Fix.** The setting `archives` names some. They are asked whenever a peer has been of no use. Their answers are checked against the chain, like any others.

**Cost.** A new setting, with `ca` and `node-token` for it. An archive that hangs holds up the fetching for 30 s each time that it is asked.

**Test.** `TestWhatEveryValidatorLacksIsLostUntilAnArchiveHasIt` in `internal/node/backfill`.
