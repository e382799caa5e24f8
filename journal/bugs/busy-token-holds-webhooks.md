# A busy token held up final webhooks

> Area: index.

**Found by** an independent test of [an earlier fix](silent-nodes-outlast-the-webhooks-wait.md), which caused it: `clients/busy-token-holds-webhooks`.

**How it showed.** The index shared a token of 20 calls a second with a job that used them all. It stored each payment at once, but webhooks came up to 11 s late.

**Cause.** Only an answer to `kestrel_status` counted as word from a current node, and those calls were refused.

**Fix.** A partial block that is not marked as stale counts too. It may have waited in a buffer while the index was suspended, so it is not dated by its arrival, but from the latest answer and the chain time that has passed since.

**Cost.** None.

**Test.** `TestEventsShowANodeToBeCurrentAsOfWhenTheyWereMade`, in `internal/index`.
