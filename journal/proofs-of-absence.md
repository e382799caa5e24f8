# Proofs of absence

> Area: state. Each closed second and the paid links are tries of fingerprints under the state root, so one page proves a no.

## The problem

"Paid" had a proof, and "expired" was a node's word. The libraries asked a second node, but a client with one node, or with only one that still held that time, could be told
that a paid purchase had expired, and would pay again. Three rounds of patches to the clients had each left such a case. The state root could not help: it drops a second's
purchases in the very block that completes the second, so no root ever held a complete one.

## The choice

When a second closes, each node hashes the 8-byte fingerprints of its purchases and paid requests into a trie. A tree with a leaf for every second holds those roots, and the state root holds that tree's.
The history index already had the fingerprints, one row a second, so a proof reads one row and 32 small ones. [The format](../docs/protocol.md#proofs-of-absence) has the rest.

| option | why not |
|---|---|
| a majority signs "not found" | 21 signatures a question, most of all in an overload. It fails once validators have pruned or are gone |
| prove against the root of the block that closed the second, without a tree of seconds | read nodes compute no root unless asked, and a filled gap brings none |
| sorted pages that each repeat the next one's first entry, in a mountain range (the first prototype) | it needs counts, two kinds of path and rules for both ends. In a trie the key alone picks the page, so the verifier is one loop, and an empty second or a halt is just zeros |
| paid links among the fingerprints of the second in which they expire | a link may have been paid 90 days earlier, so a node that fills a gap could not rebuild that second, nor any node above it. An ended chain would have 90 days of open seconds |
| a proof that any record is absent | a payout row's key can be guessed, so a private node could not show its page. Each hold would cost what a link does |

So links have a trie of their own, which follows from the records alone. Any node proves them whatever it has pruned, also those that were paid under version 4.

An ended chain's last root was never signed, and its nodes cannot compute the successor's. So the successor's genesis names the two roots. A node that locked more than the base takes
those receipts out again. It cannot put back a link that it has swept since, which is why that trie leaves out records that end within a day of the base.

A node checks each path against the root before it answers. That replaced any account of which nodes of the tree are missing and which are empty: a wrong guess gives `pruned`.

## The cost

One goroutine on a Xeon, three runs each, while other work kept the machine's load above 38. All of it runs in the chore that merges a block, beside the voting loop.

| | before | after |
|---|---|---|
| merging and hashing a purchase that pays a till's request (`BenchmarkFinalizeRequests`), alternately | 802, 849, 884 ns | 1,024, 906, 1,175 ns |
| closing a second of 200,000 fingerprints (`BenchmarkCloseASecond`), for each | | 75 to 76 ns |
| the same, if all were ground to share 16 bits | | 185 to 186 ns |
| a link that is paid and later swept, among ten million (`BenchmarkLasting`) | | 10.8 to 11.3 µs |

So a purchase with its request costs about 0.2 µs more: the pairs differ by 0.06 to 0.29. The retail mix has no links. At one payment in a hundred they would add 0.1 µs.
Hashing a trie level by level, sixteen nodes at a time, brought a link down from 13.6 to 15.5 µs, and did nothing for a second (72 to 74 ns before).

## What went wrong

- **The first version always waited for the next root.** So nothing could be proven during a halt, not even an expiry of the day before. It now takes the latest checkpoint's root, or the earliest
  recent one that covers the second. That also spares a read node the hashing. A link still needs a new root.
- **Filling a gap hashed nothing.** It began at the top, found the node that the snapshot had brought, and stopped. It now works upwards.
- **A second can close in the base's own block,** after the base. An ended node must treat that one as open.

## What it gives away

A page lists up to 32 fingerprints, and anybody may ask for any page. So a stranger can test guesses at a request without asking a node, and then ask who paid it. The mark leaves a request's salt 40 random bits,
which is little if its payee, amount and reference can be guessed. We first only documented that. The cures below were weighed by argument, and only the last was built.

| option | verdict |
|---|---|
| shorter fingerprints | The false hits can be tried at a node, and honest requests would collide long before there are too many of those. |
| pages only for a caller who names a request on them | Anybody can make up a request that falls on any page. |
| one fingerprint on a page, of which only the bits up to the first difference show | Each further question shows another bit. Some 25 bits leave few enough guesses to try at a node. |
| a keyed hash that clients can verify, or commitments with a proof of inequality | These give no test. But they take operations on a curve for every payment on every node, and the first a secret that every read node has. |
| a shorter mark | It gives 56 bits at most, and ordinary salts would often look marked. |
| a random suffix on the reference | Shops search and reconcile by the reference. |
| a nonce only where a node says that it is private | A shop's own node on the loopback is open, on a private network too. |
| **a nonce of 8 bytes in the request and in its attempts** | Chosen. A request then has 104 random bits, and so has the id of each attempt at it. |

A till's payment becomes a sale with 9 bytes of details. The libraries spare it that if the reference is their own, which has 80 random bits. The loads make no nonces, so no run has timed this at the target's rate.

Other purchases have a salt of 64 bits, and their ids need the payer too. A capture's or a refund's salt has 32, but its id covers that of its hold or payment.
A link from before the switch keeps its 40 bits, and is in the trie until 14 days after its expiry. Leaving it out would take its proof away.

## What was open at commit 55fcbc4c

A link that was made before version 5 has only 40 random bits. After the switch, a stranger who guesses its terms can search those, and learn who paid it, until 14 days after its expiry. Shown by `TestKnownIssueALinkFromBeforeVersion5CanBeGuessed`.
