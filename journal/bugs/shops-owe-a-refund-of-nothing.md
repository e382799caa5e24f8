# The example shops noted a refund of 0.00

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** After an Ethereum transfer with a value of 0, both shops wrote a ticket for a refund.

**Cause.** Every payment that bought nothing counted as money to give back, and a transfer may carry none.

**Fix.** Both ignore a payment of nothing.

**Cost.** None.

**Test.** "An example shop owes no refund", in `sdk/typescript/test/shops.test.ts`, runs both shops on a real network, so there is no script.
