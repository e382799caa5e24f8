# A sealed request of an ended chain was only final

> Area: answers.

**Found by** an independent test of the SDK.

**How it showed.** In a successor, `payRequest` at `sealed` returned a final receipt without a seal.

**Cause.** It left the level out when it called `pay`.

**Fix.** It passes the level on, and reports the receipt to `onProgress`.

**Cost.** None that is known. It was not timed.

**Test.** `sdk/typescript/test/successor.test.ts`.
