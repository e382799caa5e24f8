# An expiry rested on one node's word

> Area: clients.

**Found by** a review of the known issues.

**How it showed.** A node that called a paid purchase expired was believed if the others were out of reach, or if it was listed twice. About a request, it was believed at once.

**Cause.** A second answer counted even if the same node gave it, and tills asked for none.

**Fix.** Purchases, requests and acts share one rule: it takes two nodes with different URLs, unless every other says that it lacks the history.
An independent test showed that this exception must not cover a link, for as long as the ledger remembers who paid that.

It stayed open for a client whose only node lies, until [version 5 brought a proof](../one-verdict.md). Receipts are hashed in the order of their execution, so a proof of absence would be all receipts of a minute: six million at the target, which private nodes could not show.
The ledger's state has no proofs of absence either. What an ended chain has lost still rests on one node if only one answers, since the others may be gone for good.

**Cost.** While only one node answers, an expiry is undecided. A till asks a second node about each request that expires.

**Test.** `TestOneNodeCannotInventAnExpiry`, `TestAClientsOnlyNodeGetsNoLieBelieved`, and their like in the SDK.
