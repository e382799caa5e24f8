# Stock Ethereum wallets pay once

> Area: clients. A transfer that may execute gets its hash, and the calls around it wait instead of failing.

**Problem.** ethers 6 sends a transfer in one batch with `eth_blockNumber` and `eth_chainId`, and throws without a hash if either fails. In a halt the first gave up after 1.5 s while the send was held for 2 s.
An app that tried again took the next nonce: with halts timed for that window, 3 bills of 3 were paid twice. Batches were also answered as their calls finished, so ethers 5 showed 67 of 80 balances for the wrong account.

The libraries' source showed that this was one case of many. To an app, every error means "not paid": `already known`, `outcome unknown`, `nonce too low` for a repeat, a refused poll for the receipt, and a node that stops without answering.
We had assumed that clients take `already known` for success, and act on the advice in `outcome unknown`. ethers throws at both.

**Choice.** A transfer that may execute gets its hash, and the calls around it wait. [The manual](../docs/ethereum.md#paying-once) has the rules.

| option | |
|---|---|
| Spare only the two calls in a send's batch | Necessary, but `wait()` throws in the same halt. |
| Let a stale node answer `null`, and old nonces | Not built. Those are wrong answers. |
| Give an old block number to any source that is sending | Built. The fault test that puts every question at once caught it: block 1, with the chain at 203. Outside a batch such a call now waits. |
| Queue every transfer that no lane takes, however long the node is cut off | Not built. A wallet with a fallback would never leave that node. So queueing ends after 20 s. |
| Refuse calls over the rate with -32005 | Only viem retries that. So they wait first, and a block costs by its size: at 500 each, the shipped rate allowed ten receipts a second. |

**Costs.** A wallet at a node that is cut off alone waits up to 20 s, not 1.5, to be sent elsewhere, and a transfer queued there does not execute until the node returns.
Answering a repeat with its hash also made a new trap. ethers 6 caches a nonce for 250 ms, so two like bills in a row would be the same bytes, and look paid twice.
The node therefore holds the hash until 250 ms after it gave out the nonce. A wallet that asks for each nonce makes at most four payments a second, one after another.

**Measured,** with three validators and three read nodes on three cores, under the limits in `deploy/`. Seven set-ups of ethers 5, ethers 6 and viem pay again after any error, also from the wait for the receipt.
The chain halts for 1.6 to 12 s, validators and a read node are killed, and another app uses up the rate at one node.

    KESTREL_TEST_NPM=1 go test -v -run EachBillOnce ./internal/lab/endtoend -wallets 50 -bills 20

| | bills | errors | wallets that paid wrongly |
|---|---|---|---|
| before | 1,000 | about 13,000 | unknown: it had not ended after eight minutes |
| before, without the other app and ethers 5's batches | 140 | 56 | 4 of 14, with 6 payments too many |
| after | 1,000 | 0 | 0 of 50 |

The changes were not measured one by one. Each has a test of its own in `internal/node/eth` or `internal/node/rpc`.
