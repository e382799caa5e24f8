# Two equal Ethereum payments both succeeded, and one was made

**Found by** an independent test of the clients, with ethers 5, viem and web3.js.

**How it showed.** A program paid one payee 25.00 twice, at once. Both calls gave a receipt, and the payee got 25.00.

**Cause.** Both got the same pending nonce, and so were the same bytes. A node lets a repeat succeed, since an app that sees its library's retry fail pays again.

**Fix.** The second fails with `already known` if the nonce was asked for twice within a second, and the first call came under 250 ms ago and still waits. A retry follows a failure, and asks for no nonce.
Giving each question its own nonce would leave a gap whenever a wallet asks and does not send.

**What remains.** Two nodes cannot tell, and ethers 6 answers the second question from its cache.

**Cost.** A send whose nonce was asked for twice is answered after 250 ms at the earliest, though it executes no later. If a proxy also duplicates it within that time, the copy gets an error.

**Tests.** `TestOfTwoEqualPaymentsAtOnceOnlyOneSucceeds` and `TestKnownIssueEqualPaymentsAtTwoNodesAreOneTransfer`.
