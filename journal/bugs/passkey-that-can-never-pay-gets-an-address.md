# A passkey that could never pay got an address

> Area: clients.

**Found by** an independent test with outside programs.

**How it showed.** With a WebAuthn client that orders its client data otherwise, the address received money, and every payment failed.

**Cause.** `Passkey.create` read only the public key.

**Fix.** It holds the registration to the rules of an assertion.

**Cost.** None.

**Test.** The SDK's `p256.test.ts`.
