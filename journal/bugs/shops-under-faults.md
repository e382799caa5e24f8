# The example shops exited if their nodes were out of reach

> Area: clients.

**Found by** a run of both shops and a webhook receiver under faults: `clients/shops-under-faults`.

**How it showed.** A shop that was started while its links were down exited with "no node is in reach". By reading, it also exited if an outage of a minute began just after a payment's lock, and the one in TypeScript went on taking orders during that minute. No order was lost.

**Cause.** Connecting tries each node once, and the wait for a proof had a deadline.

**Fix.** Both shops wait in both places, and say meanwhile that they are offline. A wrong chain or a malformed URL still ends them at once: Go tells those apart with `client.ErrUnreachable`, as the SDK does with `ConnectionError`.

**Cost.** A shop whose nodes all refuse its token waits too, and logs why each second.

**Result.** In ten minutes with some 570 faults the shops served 7,073 of 8,051 orders, which were exactly the paid ones, marked 871 other payments for a refund, and put 81 on hold. The database was restored 26 times, and failed over as often. Every payment was announced at all three levels.
After each sound run the script plants six mistakes in its record, among them a miss and a double, and fails unless its checker finds them.

**Test.** "an example shop says that it is offline, and waits" in the SDK's `shops.test.ts`, and `TestConnectSaysWhetherToTryAgain`.
