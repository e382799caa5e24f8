# The explorer's link to a request failed

> Area: index.

**Found by** an independent test of the clients and connectors (`clients/explorer-request-link-fails`).

**How it showed.** `#/request/URI`, as documented, called every request malformed.

**Cause.** The router cut the fragment at the `?` that every request has.

**Fix.** It takes the rest of such a link whole.

**Cost.** None.

**Test.** "search says whether a request is paid", in `web/test`.
