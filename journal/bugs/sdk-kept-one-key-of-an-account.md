# The SDK read an account only with its last key

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** Once that key was revoked, a balance was `forbidden`, although the owner's key was given too.

**Cause.** `Logins` kept one key for each account.

**Fix.** It keeps them all, as the Go client does.

**Cost.** None.

**Test.** The SDK's `login.test.ts`.
