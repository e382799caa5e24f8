# One node held a payer with a provisional receipt

> Area: clients.

**Found by** an independent test of the fixes to the tills.

**How it showed.** The first of three nodes answered every question with the true provisional receipt. `Pay` and the Go and TypeScript tills never asked the others, and never heard of the lock.
If it alternated that receipt with `revoked`, the Java till was held too, and each till gave the shop hundreds of events.

**Cause.** Any valid receipt counted as service, even if it was no news.

**Fix.** Once there has been a receipt, a node has 3 s to prove a higher level, as it already had in Java. A node is also left at its second revocation (in Java, at the purchase's second, unless a lock comes with it).
The first does not, because an honest node's next answer says whether to send again.
A first try went in circles if the receipt was truly revoked: it counted the honest node's revocation as the second, and followed each new send at the nearer read node, which was the liar. A send after a receipt is now followed where it went.

**Cost.** Such a node delays a payment by 3 s, during which it is asked as fast as it answers. Later payments begin elsewhere while it is suspect. A client with only that node is still held.

**Test.** `TestANodeThatReplaysAProvisionalReceiptIsLeft`, the SDK's `stay.test.ts`, and Java's `testASecondRevocationMovesItOn`.
