# After one revoked tap, a till ignored another payer's final payment

> Area: clients.

**Found by** an independent test of the clients: `clients/revoked-payer-blinds-a-request-wait`.

**How it showed.** One payment of a request was shown and revoked, and somebody else then paid it. The till's wait returned only when the first purchase had expired.

**Cause.** It stopped reading the stream at the first matching receipt, and waited for that id, which stays pending after a revocation.

**Fix.** It waits at most a second for a receipt that may still be revoked, and then reads on. Revocations remove receipts, and it waits without a limit only for one that is locked.

**Cost.** If a provisional receipt cannot be proven within that second, the till hears of it at its lock.

**Test.** `TestARevokedPaymentDoesNotHideAnotherPayersFromARequest`, and its twin in the SDK's `request.test.ts`.
