# `kestrel pay` took a saved attempt's expiry for its request's

> Area: clients.

**Found by** an independent test of the clients' fixes.

**How it showed.** A library saved an attempt at a link, which another attempt of that account then paid. `kestrel pay --purchase` with the saved file exited with 4, after which it is safe to pay afresh.

**Cause.** The command follows a purchase with `TrackTo`, which speaks only of that one. [The fix for gates](a-gate-took-an-attempt-for-its-request.md) had missed it, since the command never saves such a file itself.

**Fix.** It gives the failure to `ResolveAttempt`.

**Cost.** A saved attempt that has expired at an open link exits with 5.

**Test.** `TestASavedAttemptSpeaksOfItsRequest`.
