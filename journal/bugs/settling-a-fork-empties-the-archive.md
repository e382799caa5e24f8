# Settling a fork by the runbook left the old history on no node

> Area: storage.

**Found by** a review of the procedures that empty a folder: `epochs/settling-a-fork-empties-the-archive`, with `OLD=1`.

**How it showed.** The validators had pruned what their archive held. The runbook said to empty all read nodes, and called their folders a record of the losing side. Afterwards no running node had the old blocks, and nothing said how to get them back.

**Cause.** The procedure was older than archives.

**Fix.** An archive on the chosen side keeps its folder, as a validator does. From any other, a new archive fetches the common history, once it is safely on the chosen side. The programs could do both already.

**Cost.** One more step for the operators, and a second archive's disk meanwhile.

**Test.** The script follows the new procedure for an archive on either side, and verifies that from the genesis. No code changed. `TestANewArchiveTakesTheCommonHistoryFromOneOfTheLosingSide` in `internal/node/backfill` holds what the new step relies on.
