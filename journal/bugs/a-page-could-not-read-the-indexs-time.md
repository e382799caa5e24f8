# A page could not read the index's time

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** In a browser whose clock was hours behind, every login at a private index had expired.

**Cause.** The SDK dates a login by the answer's `Date` header, which a browser hides from another origin.

**Fix.** The index exposes that header.

**Cost.** 37 bytes in each answer.

**Test.** `TestTheExplorerIsServed`.
