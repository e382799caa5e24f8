# `verify --from` passed a folder whose index was damaged

> Area: storage.

**Found by** a review of what `verify` reads: `operator/verify-from-skips-the-index`.

**How it showed.** One bit was flipped in the index of payment ids. `verify --from 2` exited with 0. A node that prunes can only be verified in that way.

**Cause.** To save time on a range, it left out every row in a volume that the blocks themselves do not need.

**Fix.** It reads the index and the copies of the ledger from the first block on, and the addresses.

**Cost.** 16 more bytes to read for each payment from there to the end, and those copies.

**Test.** `TestARangeOfAFolderIsVerifiedWithItsIndex` in `internal/node/verify`.
