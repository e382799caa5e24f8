# A use of a code was sent before it was saved

> Area: clients.

**Found by** an independent test of the SDK, from reading.

**How it showed.** A wallet that saves in `onAttempt` to an asynchronous store could crash after the send and before the write, and then pay the code again.

**Cause.** The SDK did not await the callback.

**Fix.** It does, and sends nothing if that fails.

**Cost.** None for a callback that returns no promise.

**Test.** "nothing is sent that the wallet has failed to save", in `request-pay.test.ts`.
