# What a host had left behind spoiled a new anchor, and blocked the ways back and forward

> Area: halts.

**Found by** an independent test of the operators' procedures.

**How it showed.**

1. A rebuilt host kept its former key's `record-dir`. The new key's anchor took that for a run without it, and the newcomer did not seal after a restart.
2. A validator went back to 0.3.0 from an anchor, and its next upgrade exited with 78, asking for the anchor that the manual had it delete.
3. A validator with `retain` and no archives could not go back to 0.3.0, which asked for archives that it never had.

**Cause.** Each trace said too little. The records named no key, the data folder's mark outlived its anchor, and one row stood both for "awaits its archives" and for "has none".

**Fix.** A validator without an anchor notes its key beside its records. One with an unused anchor and an empty or restored disk deletes records that name another key.
At first it also deleted those that named none. An independent test of the upgrade then undid a final payment: the records of 0.4.0 name no key, and were all that stopped a mistaken `resume --first` after the disks were lost.
The mark lapses once the host's note is whole again, which only a run without the anchor brings about. A folder that never had archives no longer gets that row. A row of its own would have changed the format.

**Cost.** One more small file in `record-dir`. On a folder that never had archives, `prune-copies = 0` takes effect without `confirm-retain`. A former key's records from 0.4.0 still spoil a new anchor, so empty `record-dir` when you give a host a new key.

**Test.** `TestOnlyItsOwnKeysRecordsSpoilAnUnusedAnchor` and `TestAValidatorThatWentBackFromItsAnchorIsUpgradedAgain` in `internal/node/validator`, and `TestOnlyAFolderThatHasHadArchivesAsksForThem` in `internal/node/daemon`.
