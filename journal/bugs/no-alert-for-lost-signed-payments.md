# No alert said that an archive had given up signed payments

> Area: storage.

**Found by** a model's comparison of the documents with each other.

**How it showed.** Blocks that count in `kestrel_lost_blocks` do not count as missing, so the only alert about history ended just when it was lost.

**Cause.** No rule read that metric.

**Fix.** `KestrelHistoryLost` fires for a day after it has risen.

**Cost.** None.

**Test.** `deploy/alerts_test.yml`.
