# The example shops owed refunds that could not be made

> Area: clients.

**Found by** an independent test of the operator's tools, by reading. The test below shows it on real processes.

**How it showed.** A shop that was issued new money noted that it owed a refund to the zero address. One that got a refund from its supplier noted that it owed it back. `Refund` refuses both.

**Cause.** Whatever paid no open order counted as a customer's mistake.

**Fix.** An issue, and a payment that names another as refunded, get the ticket `review`. They are not passed over, because the name is only the payer's claim, and these shops have no index to check it with.

**Cost.** A stray payment that falsely calls itself a refund waits for a person to see that.

**Test.** "an example shop owes no refund for an issue or a refund" in `sdk/typescript/test/shops.test.ts`, for both shops.
