# An `Index` with two keys read only the first one's holds

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** `hold` and `refunds` were `forbidden` for the second key's account.

**Cause.** A question by id names no account, so it got the first key.

**Fix.** Both libraries try each key that may fit.

**Cost.** One more request for each key that is refused.

**Test.** `TestAPrivateIndexGetsALoginThatItTakes` in `client`, and the SDK's `index-client.test.ts`.
