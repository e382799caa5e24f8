# An upgrade or a rollback called sound folders damaged

> Area: storage.

**Found by** an independent test of epochs: `epochs/upgrade-calls-sound-folders-damaged`.

**How it showed.** On a chain that had been restarted by keys, every node set its folder aside after an upgrade, and started empty. After `act cancel`, a rollback did the same.

**Cause.** Two kinds of row had changed, and the format's number had not.

**Fix.** The format has a new number, which earlier builds refuse. An older folder is loaded read-only first. If it holds a kind of row that has changed, or one that does not decode, the node exits with 78 and leaves it to the build that wrote it. The tests keep folders of formats 5 and 7.

**Cost.** The first start after the upgrade loads the chain twice. An older folder cannot be upgraded if its chain has had a change of validators, a restart or a fork. There is no rollback once a folder has the new format.
The stored folders hold no restart, consent or evidence, so a change to those rows alone would not fail the test.

**Test.** `TestTheFoldersOfEarlierBuildsAreRead` and `TestAnOlderFolderWhoseRowsDoNotDecodeIsRefusedAndKept` in `internal/node/validator`.
