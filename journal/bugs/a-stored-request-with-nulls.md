# A request that was stored with nulls was called unpaid

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** `paysRequest` denied a payment that followed a decline, and `waitForRequest` never ended.

**Cause.** Defaults apply only to `undefined`. A `null` from a database made the comparison throw, which counted as a no.

**Fix.** Every call reads a request through one function, which drops null options and refuses other types.

**Cost.** None that is known. It was not timed.

**Test.** `sdk/typescript/test/request-pay.test.ts`.
