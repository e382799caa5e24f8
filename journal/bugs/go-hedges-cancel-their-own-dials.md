# Go's hedges cancelled their own connection to the only live node

> Area: clients.

**Found by** an independent test of the clients: `clients/go-hedges-cancel-their-own-dials`.

**How it showed.** A failover to a far node began seven connections, and threw six away just before they were ready.

**Cause.** Each caller dialled under its own context, which a hedge cancels.

**Fix.** Each node has one dial at a time, which all callers share and only `Close` cancels.

**Cost.** None.

**Test.** `TestHedgesDoNotCancelTheDialToTheOnlyLiveNode`.
