# What a host had left behind blocked the ways back and forward

> Area: halts.

**Found by** an independent test of the operators' procedures.

**How it showed.**

1. A validator went back to 0.3.0 from an anchor, and its next upgrade exited with 78, asking for the anchor that the manual had it delete.
2. A validator with `retain` and no archives could not go back to 0.3.0, which asked for archives that it never had.

**Cause.** Each trace said too little. The data folder's mark outlived its anchor, and one row stood both for "awaits its archives" and for "has none".

**What failed.** We let the mark lapse once the host's note was whole again, believing that only a run without the anchor brings that about. But adopting an anchor makes only that host's note partial.
An independent test of the fix moved a validator back to a former host, where it dropped the mark and voted without its anchor, in silence. That can undo a final payment, while the old bug only refuses a start, and says what to set. So the lapse is gone.

**Fix.** The mark lapses only if the very process that wrote the disk last ran without an anchor, as its marker in the host's memory shows. A former host has no such marker. A reboot loses it too, so the manual's way back still deletes the mark.
A folder that never had archives no longer gets that row. A row of its own would have changed the format.

**Cost.** On a folder that never had archives, `prune-copies = 0` takes effect without `confirm-retain`.

**Test.** `TestAValidatorThatHasGoneBackFromItsAnchorIsUpgradedAgain` and `TestOnlyTheOperatorEndsTheNeedForAnAnchor` in `internal/node/validator`, and `TestOnlyAFolderThatHasHadArchivesAsksForThem` in `internal/node/daemon`.
