# Refusals and lost replies on slow hosts

> Area: speed. A slow validator's own backlog does not shut its window. A wallet hears of a forwarded send before it gives its node up.

Every retail run of [the second sitting on hosts](version-5-on-hosts.md) failed its strict check. These are the causes.

## Keys that were just added

A validator that trailed the chain refused them as `behind`, about 300 sends in a million.

| option | result |
|---|---|
| Hold the send until the node has caught up | Not built. One of the two validators of `retail` that refused was stale for the whole run, and at times 11 s behind. |
| Hand it to a current lane | Not possible: the payer's signature covers the lane. |
| **Accept it, and let execution decide** | Chosen, and [undone](bugs/stale-node-lets-a-stranger-sign-for-a-victim.md). Only execution ever enforced authority, and a forwarded payment was never checked at its lane. |

We thought that a stranger gains nothing by it: a new key without money already gets a place in a block, as a decline. A void purchase gets the same place under the same limits, and each signer has nonces of its own.
The cost is that a revoked key learns its denial only after the send has been dropped, from a current node. A transfer still gets `behind`, since a void one would hold up its payer's later ones.

## The 82 `key_unknown`

The load waits for a key's grant to be final, but each host knows only of the grants that it sent. Hosts share purchases by payee, and a grant's payee is its payer. So with 15 hosts, nearly every use of a key did not wait.
That run's history was not kept, so this rests on the code, and on its 67,051 refusals as `overloaded`, which delay grants too.

The history now names the grant of a denied send, and the checker takes `key_unknown` as right only if the send was made before the grant's block closed. On one host that excuses no send that the load makes.
A current node can still lack a grant for some hundred ms after that, and the check fails on it. The libraries believe a denial only after a second.

## Bursts at a validator that stalls

One validator of `stalls` took about 300 of 5,000 sends and refused the rest, while the chain's backlog was 30 ms and its probes showed room for 66,000 a second.
We had suspected its long steps. But a lane's window shrinks with the validator's *own* backlog, as the first sign of a rush, and is at its least of 200 from 150 ms on.
The simulator had hidden that, because its wallets leave a slow validator before a burst. Bursts of 2,500 that were put straight to one with a backlog showed it at once.

**Its own backlog now counts only unless it stalls more than most, or trails.** The chain's backlog, the acknowledgements and the door's signature checks still limit it.

| 18 simulated bursts at a validator that | refused before | after |
|---|---|---|
| is stopped for 90% of its time | 11,131, in 9 bursts | 12 |
| has just begun to execute more slowly than the chain, without stalling | 4,743, in 3 bursts | the same |

Nothing was dropped. The second row is left: in that second, its backlog is all that a rush would show.

## Sends without a reply

[Twelve runs of a thin region](wallets-behind-a-thin-link.md#twelve-runs-of-each) had these, and we suspected the lanes that trail. But the four that we traced were all a tap's sends to its region's read node, and ended after 1.5 s.
The Go client closes a connection whose call has waited so long, and a read node waited 1.5 to 3.25 s for its upstream. The race was old: it showed once the load's Go clients listed a read node.

Shorter timeouts between nodes would bring back [the unknown outcomes of bursts](bugs/forwarded-burst-ends-as-outcome-unknown.md), and a more patient client would not help the released ones.
So a node answers a forwarded send with `outcome_unknown` after 1.35 s, unless its connection has over 64 calls in flight. Such a client is patient as long as answers keep coming.

## Real processes

55fcbc4c and these changes ran in turn on a quiet machine, four networks at once on eight cores each, with new seeds in each run.
The first row is ten validators at 5,000 a second with `--tap-percent 2`, while a region has 5 Mbit/s. The others are five validators at 16,000 retail payments a second. One is stopped for 94% of its time, and is given half of the load, and bursts of 2,500.

| | before | after |
|---|---|---|
| sends without a reply | 36, 78, 43, 17, 9, 38 | none in six runs |
| shipped wallets: refused as `behind` | 60, 3, 0 | none |
| as `overloaded` | 209, 0, 0 | none |
| plain wallets, which stay at that validator: as `behind` | 2,798, 117, 20 | none |
| as `overloaded` or `cut_off` | 61,117, 87,823, 78,298 | 21,651, 39,888, 22,266 |

On a machine with five times more threads running than cores, six of seven thin runs still lost 1 to 18 replies, at validators too. In the two that we read, they came in clumps of a few seconds.

## What is left

- **A host that stops for most of a second** refuses what waited meanwhile as `cut_off`: 46 sends in `retail`, and 74 in `stalls`. It cannot tell that from an outage, and the checker does not know of the stop.
- **A repeat of an expired purchase** gets `behind` from a validator that has yet to execute its receipt. Only another node has the answer, and a send is forwarded only to its lane.
- **[A proposer that grows slow](stolen-hosts.md#a-proposer-that-grows-slow)** needs a handover in mid-block, which would have helped in one of 220 turns and harmed in four.
