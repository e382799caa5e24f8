# Commands passed on a stale index's "no such thing"

> Area: index.

**Found** by an independent test of a newcomer's tasks. With the index's node down, `kestrel refunds` and `kestrel hold` denied a final payment, just as they do an id that was never paid.

**Cause.** `explainIndex` ignored the error's `as_of`.

**Fix.** Every command that asks an index then says that it is behind, and exits with 6.

`kestrel history` also listed a cancellation as a `final` row with no label. It now names the kind.

**Tests.** `TestAStaleIndexsNoSaysThatItIsStale`, `TestAHistoryDoesNotShowACancellationAsAPayment`.
