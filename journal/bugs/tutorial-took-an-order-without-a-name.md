# The tutorial's shop took an order without a name

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** It could be paid, but never handed over.

**Cause.** Nothing checked the name.

**Fix.** The shop refuses it.

**Cost.** None.

**Test.** The SDK's `tutorial.test.ts`.
