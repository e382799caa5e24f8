# A devnet could pick a port that browsers and Node refuse

> Area: answers.

**Found by** `TestStockClientsFromNpm`, which failed once with `bad port`.

**How it showed.** A node listened on 10080, and viem could not call it.

**Cause.** The Fetch standard blocks that port, alone among those from which free ones are drawn.

**Fix.** It is passed over.

**Cost.** None.

**Test.** `TestThePortThatFetchRefusesIsPassedOver`.
