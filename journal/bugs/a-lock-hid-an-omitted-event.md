# A lock's cursor hid an omitted event

> Area: clients.

**Found by** an independent record of what clients get from a node that lies.

**How it showed.** A node omitted one event, and passed the next with its later cursor. From there every node broke the sequence. A follower with one node in reach stayed stale for good.
With two it [gave in](a-false-position-ended-a-subscription.md) without a word, so its loop got a gap, or a partial block twice without a revocation. So it was in Go and TypeScript. The Java till follows no stream.

**Cause.** A `locked` or `final` event does not state the head, so nothing checks its cursor. And giving in was no event.

**Fix.** The trail keeps a checkpoint: the latest event that stated the head. After any break the follower goes on from there, and passes over the locks that it has told already. That brings the omitted event, and the loop notices nothing.
If the sequence breaks from there too, at two nodes or at one for 10 s, the loop gets a reset with the receipts in doubt. Its cursor is the checkpoint's, and not the dissenter's, which may be the liar.

| also weighed | why not |
|---|---|
| A reset at once, without going back | One dropped message would send a shop to its index. |
| Wait for every node, as for a gap in the history | The node that gave the cursor can keep away for good. |
| Give a lock the checkpoint's cursor | A program that resumes would get locks twice with honest nodes too. |

**Cost.** Two nodes that lie can cause a needless reset, and so can one if no other carries the stream on for 10 s. Events may come again after it.

**Left.** Events are the node's word. It can still omit receipts, or events in a way that breaks no sequence. A loop that begins at a saved cursor cannot check that one.

**Test.** `TestFollowGoesBackForAnEventThatALocksCursorHid`, `TestFollowTellsOfABreakThatGoingBackDoesNotMend`, and five lies in the SDK's `follow.test.ts`.
In three more records among liars, Go's followers met 22 breaks. Going back mended all but those of one revocation, which both of a follower's nodes omitted, and that gave a reset.
