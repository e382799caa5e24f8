# At a rate of 500 or less, ethers could never send

> Area: answers.

**Found by** an independent test of the node's limits: `input/ethers-can-never-send-at-a-modest-rate`.

**How it showed.** The batch in which ethers asks for the fees was always refused in part, even at an idle node.

**Cause.** Its first call, for a block, cost 500. That left nothing for the other two.

**Fix.** No call of Ethereum's methods counts as more than a quarter of the source's rate. The API's limits now state their cost.

**Cost.** A source with a rate under 2,000 may read up to four blocks or receipts a second in that way.

**Test.** `TestEthersGetsItsFeesAtAModestRate` in internal/node/rpc.
