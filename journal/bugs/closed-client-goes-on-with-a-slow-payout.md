# A slow payout hung for minutes after a failure

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** At `rate: 2`, results came up to 256 s after `close()`.

**Cause.** Each of 512 workers slept until its turn before it looked for a failure.

**Fix.** Only the next worker sleeps.

**Cost.** None. The end still waits for up to two turns.

**Test.** The SDK's `payout.test.ts`.
