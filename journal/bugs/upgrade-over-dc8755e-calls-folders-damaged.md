# A second upgrade called sound folders damaged

> Area: storage.

**Found by** an independent test of upgrades: `epochs/upgrade-over-dc8755e-calls-folders-damaged`.

**How it showed.** On a chain that had been restarted by keys, every node set its folder aside after the upgrade, and started empty.

**Cause.** A restart's act and the saved consent had changed, and the format had stayed 7. No stored folder of the tests held a restart.

**Fix.** The format is 8. A folder of format 7 is loaded read-only first, and refused untouched if it does not decode. The stored folder of format 8 holds a restart and its consent.

**Cost.** Older builds refuse a folder that this one has run on. No stored folder holds evidence or a fork yet.

**Test.** `TestTheFoldersOfEarlierBuildsAreRead` in `internal/node/validator` fails at the next such change. Only the script shows this one.
