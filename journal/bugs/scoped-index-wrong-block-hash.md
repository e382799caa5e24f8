# An index of some accounts gave wrong hashes for blocks

> Area: index.

**Found by** an independent test of the index (`index/scoped-index-wrong-block-hash`).

**How it showed.** For 8 of 10 final blocks it gave another hash, and fewer parts, than the chain had.

**Cause.** It deleted every final partial block without payments in its scope, the closing one too, and described a block by the last row that was left.

**Fix.** It deletes only whole blocks that have nothing for it.

**Cost.** Up to four more rows for each block with a payment. Rows that an earlier version has deleted stay missing until the database is filled anew.

**Test.** `TestAnIndexOfOneAccountKnowsItsBlocksAndItsBalance`.
