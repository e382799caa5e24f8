# A validator that lost its `archives` setting pruned what no archive held

> Area: storage.

**Found by** an independent review of the known issues.

**How it showed.** In a test, a validator that had run with `archives` started without that setting and without a word. It then prunes by age alone.

**Cause.** A start refused a shorter retention than the folder's, but did not count waiting for archives as part of the retention.

**Fix.** The folder notes that it waits for archives. A start that would prune without them is refused like any other that keeps less, until `confirm-retain` says so.

**What stays.** A validator that has `retain` and never had `archives` prunes by age, as the manual says. Requiring a copy there would mean never pruning, and so would fill the disks of every network that keeps no archive on purpose.

**Cost.** One more step to give up the last archive. A folder has the note only once this release has run on it.

**Test.** `TestAValidatorThatLosesItsArchivesSettingDoesNotPruneByAgeAlone` in `internal/node/daemon`.
