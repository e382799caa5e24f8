# One client kept the index from answering anybody, and filled its memory

> Area: strangers.

**Found by** extending the script of the costliest client to the index: `input/costliest-client-at-the-index`.

**How it showed.** One address asked for large pages or slow scans on 3,000 connections. A shop's questions had no answer within 5 s. When the pages were left unread, the index passed 1 GiB within 30 s.

**Cause.** Nothing bounded connections or unread answers, and all queries waited in one line for eight connections to the database.

**Fix.** A caller, which is a token or else an address, runs at most six queries at once, and its others wait behind those. Unread answers have a budget, of which a caller gets a quarter.
The index takes 2,000 connections, and when it is full the address with most gives one up. Under the same attacks it stayed below 400 MiB, and the shop's slowest answer took 0.4 s.

**Cost.** A single caller, such as a proxy in front of an open index, gets six of the eight connections. Over 2,000 requests at once are refused. The metrics are no longer compressed.
Two callers together can still fill the database's connections, and four the budget for large answers.

**Test.** `TestAFullIndexTakesConnectionsFromTheAddressWithMost`, `TestOneCallersQueriesLeaveConnectionsToOthers` and `TestUnreadAnswersAreBounded` in `internal/index/httpapi`.
