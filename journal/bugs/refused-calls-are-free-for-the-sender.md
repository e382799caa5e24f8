# Calls that were refused cost their sender nothing

> Area: strangers.

**Found by** an independent test of hostile input: `input/refused-calls-are-free-for-the-sender`.

**How it showed.** One address within the public limits sent batches of `[1,1,1,...]`, and the read node went stale and lost half of another client's payments.

**Cause.** The node read as fast as it was sent, and parsed and answered every call that it turned down. It decoded a whole batch before it counted the calls.

**Fix.** Each source has a second budget, for calls that are unreadable or over its rate. While that is overdrawn, its batches wait, and so does every connection that has wasted a call. A first version held back all of the source, and so stopped a shopper at the same address. A batch is read only up to the limit on its calls.

**Cost.** The batches of clients that share an address with such a sender, and have no token, are slowed with it.

**Test.** `TestASourceThatWastesCallsIsReadMoreSlowly` and `TestAWastefulConnectionDoesNotSlowAnotherAtItsAddress` in `internal/node/rpc`.
