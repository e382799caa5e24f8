# A lost object was never mended from the other archive

> Area: storage.

**Found by** an independent test of storage.

**How it showed.** Blocks stayed `pruned`, although the other archive had them. It lacked only some of their certificates.

**Cause.** A certificate that the source lacks is dropped only if its row is gone, which was never true of a bucket's row.

**Fix.** A row is gone once the store has answered for ten seconds without its bytes. Proofs then lead on to the next certificate.

**Cost.** Such a certificate stays dropped if its object comes back.

**Test.** `TestTheRowsOfALostObjectAreListedAtOnceAndSoonGivenUp` in `internal/state/store`.
