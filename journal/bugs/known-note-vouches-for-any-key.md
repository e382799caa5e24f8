# A validator's note vouches for any key that it is started with

**Found by** an independent test of the fixes to seals.

**How it showed.** During a fork, a replaced validator's key was put on a founder's host, with that host's own as its next key. The founder handed over with the replaced key, which had sealed the other side. No procedure does this.

**Cause.** A note names no seat or key.

**Not fixed.** The note could name its seat, and the validator sign for no other. That has not been tried.

**Test.** `TestKnownIssueANoteVouchesForAnotherValidatorsKey` in `internal/protocol/seal`.
