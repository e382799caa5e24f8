# A stale index called an ended hold held

> Area: index.

**Found by** an independent test of the clients.

**How it showed.** After the index's node had died, `kestrel paid` exited with 0 for a request whose hold had been released.

**Cause.** Only a no needed a current index, as if a yes could never change. An open hold can.

**Fix.** A stale index answers `behind` about a request whose hold it last saw open.

**Cost.** No answer about such a request until the index is current.

**Test.** `TestAStaleIndexDoesNotCallARequestsHoldOpen`.
