# Two equal Ethereum payments both succeeded, and one was made

> Area: answers.

This is [a known issue](../../docs/known-issues.md#clients).

**Found by** an independent test of the clients, with ethers 5, viem and web3.js.

**How it showed.** A program paid one payee 25.00 twice, at once. Both calls gave a receipt, and the payee got 25.00.

**Cause.** Both got the same pending nonce, and so were the same bytes. A node lets a repeat succeed, since an app that sees its library's retry fail pays again.

**What we tried.** The second call failed with `already known` if the nonce had been asked for twice within a second, and the first call still waited.
That caught the three libraries at one node, but it also [failed an honest retry](honest-retry-is-taken-for-a-twin.md), so we undid it. Paying twice is worse than paying too little, which the equal hashes show.

**Why no rule can do it.** Two payments ask for the nonce twice, and send the bytes twice. So does one payment with an estimate and a retry, and its first connection may still look open.
Giving each question its own nonce would leave a gap whenever a wallet asks and does not send.

**Cost.** None: the manual says to count the nonces.

**Test.** `TestKnownIssueEqualPaymentsAtOnceAreOneTransfer`.

**What was open at commit 55fcbc4c.** Unless the app counts its nonces, two equal Ethereum payments at once are the same bytes, in every library. They both succeed and are one transfer, since a node cannot tell the second from a retry. Shown by `TestKnownIssueEqualPaymentsAtOnceAreOneTransfer`.
