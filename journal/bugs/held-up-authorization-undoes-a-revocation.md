# A held-up authorization undid a revocation

> Area: ledger.

**Found by** an independent test of the SDK.

**How it showed.** A key whose revocation was final came back and spent 300.00.

**Cause.** Both libraries answered every `keys_changed` by signing again, whatever the other change was.

**Fix.** They sign again only if every change in between added another key. A stop and an objection, which only protect an account, are still always signed again.

**Cost.** A change that loses a race now fails with `keys_changed`.

**Test.** `TestAnAuthorizationThatARevocationOvertakesIsNotSignedAgain` in `client`, and the SDK's `keys.test.ts`.
