# A backlog's age left out a halt

> Area: clients.

**Found by** an independent test of the clients.

**How it showed.** A subscriber that was away across a halt got up to 19 partial blocks from before it without `stale`, however old they were. In the SDK, where an answer overtakes unread events, a slow loop could too.

**Cause.** The libraries counted 100 ms for each partial block between an event and the head. That left halts out [on purpose](a-slow-stream-was-never-stale.md): by a clock, the fresh events after a halt look as old as those before it.
Seqs cannot tell the two apart, so no rule in the client alone is right in both cases.

| option | verdict |
|---|---|
| Count the whole time that the subscriber was away | It marks fresh events after every halt, and a new process does not know that time. |
| The node marks a backlog by its age | Subscribers leave a node that says `stale`, and it cannot see a slow loop. |
| An event's slot against the client's clock | Clocks drift, and the chain's time can jump. |
| **An event's slot against the head's** | Chosen. Both are the chain's, and only their difference counts. |

**Fix.** A partial block's event has its `slot`, and the answer to `kestrel_subscribe` has the head's, as a status already did. An event is as far behind the head as its seq or its slot says, whichever is more.
So a halt ages just what came before it. Slots never make an event younger, so a jump of the chain's time can only mark a backlog too soon.

**Cost.** 18 bytes for each partial block's event. A block keeps its slot, so a halt within one is dated at its end: up to four partial blocks off. A node of 0.3.0 tells no slots, and is judged as before.

**Test.** `TestAHaltAgesOnlyThePartialBlocksBeforeIt`, its like in the SDK, and `TestABacklogsAgeCountsOnlyTheHaltsThatFollowedIt`.
