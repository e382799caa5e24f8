# One call's timeout ended another that shared its prompt

> Area: clients.

**Found by** an independent test of the SDK.

**How it showed.** A balance that timed out at a passkey's prompt ended the wallet's `follow` with a `SignerError`.

**Cause.** A shared prompt was tied to its first caller's signal.

**Fix.** A caller whose prompt another has withdrawn asks again.

**Cost.** The user sees a second prompt.

**Test.** The SDK's `p256.test.ts`.
