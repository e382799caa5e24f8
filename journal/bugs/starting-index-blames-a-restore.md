# A starting index said that its database had been restored

> Area: index.

**Found by** an independent test of the index: `clients/starting-index-blames-a-restore`.

**How it showed.** After a clean start beside a silent node, the status blamed another index or a restore, for a second or two.

**Cause.** An answer compares the database with what the follower has written. That is nothing until a node has answered.

**Fix.** Until then the index is stale, and blames nobody.

**Cost.** None.

**Test.** `TestAnIndexThatWaitsForItsFirstNodeBlamesNoRestore` in `internal/index`.
