# An Ethereum library times out, and its transfer then executes

> Area: answers.

This is [a known issue](../../docs/known-issues.md#clients).

**Found by** independent tests of the clients.

**How it shows.** In a halt of 130 s, ethers 5 fails `wait()` with `TIMEOUT`. web3.js says that a transfer "might still be mined" once it has taken 50 blocks. An app that then signs anew pays twice.

**Cause.** Their limits suit another chain. A node can only wait, fail, or answer.

| the node could | why not |
|---|---|
| answer `null` before ethers 5 gives up | A stale node may be cut off alone, and would deny a transfer that is final. ethers 6 follows that `null` with two more questions, which would need stale answers too. |
| hold back the block's number from web3.js | It cannot tell that caller from others at its address, so one stuck transfer would stop every deposit watcher behind a proxy. |
| give the transfer up sooner | It would still be valid, and a lane may already have it. |

**Cost.** None: the manual names the settings.

**Test.** `TestKnownIssueATransferOutlastsALibrarysPatience`.

**What was open at commit 55fcbc4c.** By default, web3.js times out after 5 s of blocks, and ethers 5 after two minutes of a halt, although the transfer may yet execute. Shown by `TestKnownIssueATransferOutlastsALibrarysPatience`.
