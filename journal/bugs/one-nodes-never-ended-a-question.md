# One node's "never" ended a question

> Area: clients.

**Found by** an independent test of the clients' fixes, by reading, and shown by a seeded test.

**How it showed.** The first node answered `kestrel_request`, a read or a subscription with `forbidden` or `invalid_params`. The call ended there, although the next node had the proof. A proven decline became undecided.

**Cause.** Only a payment's own questions went on to other nodes, and only in their first lap. The rule was not in the code that all operations share.

**Fix.** It is there now, in Go and TypeScript. A question ends once every node has said `never`, or once that has come round again and the others are out of reach. A read ends after two nodes.
A decline that was the call's own and put up a fence asked nothing more, which [was a mistake](a-detour-made-an-old-decline-news.md). The Java till never gave up at a `never`.
An act that one lane refuses still ends there: offering it to each lane in turn would find the most lenient one.

The same test found two more. A node that kept saying `pending` held `Await` until the purchase's expiry, and for an Ethereum transfer for ever. Now another node is asked every 3 s beside the wait, which moves there if that claims a receipt.
And a malformed answer from the SDK's only node came out of a read as a `TypeError`, which is now a `ProofError`.

**Cost.** A long wait opens spare connections. A true `forbidden` takes a second node's round trip, and for a private read a second login. A card at a private network's printed code waits for that.

**Tests.** `TestANodeThatKeepsSayingPendingHoldsNoWait`, `TestNoLastingLieIsBelievedOrKeepsACallFromEnding`, "again and again" in `alterations.test.ts`, and Java's `LiarTest`.
