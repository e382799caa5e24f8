# A trickle of refunds made an index fall behind for good

> Area: index.

**Found by** an independent test of the index: `clients/refunds-stall-an-index-with-a-distant-database`.

**How it showed.** With PostgreSQL 30 ms away, and one payment in each partial block that claimed to be a refund, the index was 6 s behind after 40 s.

**Cause.** Each such partial block inserted the waiting rows and looked up its originals. A batch did not share those round trips.

**Fix.** A batch looks up all its originals at its start, and after each revocation. It finds the rest among its own receipts.

**Cost.** None.

**Test.** `TestRefundsDoNotSplitABatch` in internal/index/database.
