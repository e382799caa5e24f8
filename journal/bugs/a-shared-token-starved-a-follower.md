# A shared token starved a follower

> Area: strangers.

**Found by** an independent test, whose logs were lost. Two programs shared a token of two connections. After a read node's return, the SDK's follower got only stale heartbeats for 4 s.

**Our guess** was that standbys ate the token's places. They do not, since they give way. The other program held both places at the second node, one of them idly, and the delay came from how the SDK took that refusal.

| cause | fix |
|---|---|
| The SDK did not read the body of HTTP 429. It took the node's `too_many_connections`, which says "elsewhere", for a proxy's "later", and paused for up to 3 s before it tried its own node again. Two such pauses make the 4 s. | It reads the body, as Go and Java do. |
| In both libraries those pauses doubled for a subscription's whole life, so each outage began with the longest. | A success resets them. |
| A connection that began as a standby stayed spare after the follower had moved to it. Any newcomer could close it, even the follower's own routine check of a lock, and the follower then found no place. | The first work that needs a spare connection says so, by `kestrel_spare`. |
| The connection that a client begins with held a place, even if the program only followed. | A subscription makes it spare, unless a call has needed it. |
| That check, the watch of a quiet subscription, the question whether a nearer node is back and the SDK's routine reading of the time each opened an ordinary connection, and held it for good. | They are spare. If the check finds no place, it uses the subscription's connection. |

We staged it with real processes on three busy cores: two read nodes, `kestrel watch` and an SDK follower in opposite orders, and five kills of the SDK's node for 3 s. These are the times from that node's readiness to the first current event, from one run each.

| | ms |
|---|---|
| before | 627, 1,922, 2,607, 2,741, 1,808 |
| with all but the fix of the first connection | 188, 510, 444, 381, 78 |
| with all | 90, 49, 32, 56, 86. It now follows at the second node meanwhile, and its longest gap was 246 |

The node could have guessed which spares matter, from a cursor or a send. But a till's wait looks the same at its first node and its second, and only the client knows.

**The warning.** `MaxListenersExceededWarning` was no growing leak. Each wait put a listener on its caller's signal, and Node warns at eleven: a follower's questions to frozen nodes, or any eleven calls that share a signal. All waits on a signal now share one.

**What remains.** Two programs that each follow and make calls cannot both use one node with a token of two. The one that is refused says so, by stale heartbeats.

**Test.** `TestAFollowerThatHasMovedHoldsJustOnePlaceAndKeepsIt`, `TestASuccessResetsThePauses`, `TestProgramsThatOnlyFollowNeedOnePlaceEach`, and six in the SDK's `follow.test.ts`.
