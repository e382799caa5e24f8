# ethers failed a transfer that executed, and waited on for one that was dropped

> Area: answers.

**Found by** the author of [the fix that caused the first](watcher-without-credentials-misses-deposits.md).

**How it showed.** A wallet without credentials asked another private node about a transfer that took over five seconds, and `wait()` failed with `forbidden`. With credentials, or at an open node, `wait()` did not end if the node gave the transfer up after the first poll.

**Cause.** ethers 6 fails `wait()` only in its first round: one question about the receipt, and after `null` a search of full blocks. There the node gave an error that said nothing of the transfer, and its true error came too late.

**Fix.** For 30 s after a null receipt, that address gets `null` for a withheld block, which ends ethers' search and not its wait. The sending node holds everybody's first question until the transfer ends.

| also weighed | why not |
|---|---|
| `null` for every withheld block | Many watchers skip a null block in silence. |
| placeholders in a full block | viem passes them on without an error. |
| holding a question about an unknown hash for a minute | A program that checks before it sends would time out. |
| holding every question at the sending node | viem gives up after four calls of 10 s. |

**What remains.** Nodes do not share what they are sending, or whom they have answered. So neither rule helps if a balancer sends each call to another node.

**Cost.** A first question about a stuck transfer can last a minute. A watcher without credentials gets `null` in place of `forbidden` while a wallet at its address waits.

**Test.** `TestAWalletWithoutCredentialsCanWaitAtANodeThatLacksItsTransfer` and `TestTheFirstQuestionAboutATransferLastsUntilThatIsDropped`.

**What was open at commit 55fcbc4c.** If a balancer spreads one ethers wallet's calls over several nodes, a dropped transfer may not end its `wait()`. Without credentials at private nodes, one that takes over five seconds can fail it with `forbidden`. Shown by `TestKnownIssueAWalletWhoseCallsAreSpreadOverNodesIsRefusedABlock`.
