# The SDK's relay hid a kept purchase in a successor

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** After `adopt`, `relay` threw a `WrongChainError` where `pay` gave the receipt. The same test saw `prepare` join a `lifetimeMs` that was text to the time.

**Cause.** `relay` did not look at the parents, and `prepare` did not check the type.

**Fix.** Both do now.

**Cost.** Nothing.

**Test.** `successor.test.ts` and `pay.test.ts`.
