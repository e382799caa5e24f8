# During a halt, requests to add webhooks blocked all queries with the same token

> Area: strangers.

**Found by** an independent test of the index (`clients/adding-webhooks-blocks-queries`). It came with the index's [limits on callers](../../docs/index.md#limits).

**How it showed.** While no node was current, 20 tills tried to add a webhook. Every query with their token then took 5 to 9 s, and not 3 ms.

**Cause.** A request about webhooks ran from start to end in one of its caller's six turns at the database: also while it read its body, looked up a name, or waited 5 s for a node.

**Fix.** A turn covers only the work that it is for. Queries, the endpoints' table, and waits for a name server or a node each have a line of their own. A body is read before any turn.

**Cost.** One caller may have 64 such waits at once, and not 6, and 4 changes of endpoints.

**Test.** `TestRequestsThatWaitToAddAnEndpointHoldUpNothingElse` in `internal/index`.
