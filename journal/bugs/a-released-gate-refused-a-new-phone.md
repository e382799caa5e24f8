# A released gate refused a new phone

> Area: clients.

**Found by** an independent test of the fix for [saved purchases](an-old-program-paid-a-saved-split-again.md).

**How it showed.** A gate of 0.2.0 refused a split that the new SDK had signed offline.

**Cause.** The purchase was handed over with the mark of a saved one, which 0.2.0 cannot parse.

**Fix.** `signOffline` leaves the mark out. It guards against 0.1.0, which cannot relay.

**Cost.** None that is known. It was not timed.

**Test.** `sdk/typescript/test/request.test.ts`.
