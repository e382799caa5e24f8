# Capping refunds

> Area: clients. The ledger keeps a few Merkle roots for each shop, and each refund brings its payment and its tally.

**The problem.** Up to version 4 a refund was a payment with a label. Through `kestrel_send`, a key that could only refund paid 900 to a stranger, and 10.00 of a payment of 5.00 were refunded.
A payment that a seizure had returned could be refunded as well. [The first cure](version-4.md#a-cap-on-refunds) kept a record for each refunded payment, and outgrew its storage.

A cap needs three things: the payment's terms, a tally, and for a key that may only refund a proof that it was paid. The options below were weighed by argument, and only the chosen ones were built.

## The tally

| option | verdict |
|---|---|
| A record for each refunded payment, which ends with a deadline | By arithmetic, 3,000 refunds a second at 11 bytes take 257 GB in 90 days. A bit for every payment still takes 97 GB. |
| One set of roots for the whole chain | A shop's index lacks the other shops' refunds, and so cannot make a path. |
| One root for each shop | It takes one refund for each round trip. And an index that has missed one refund could never make another. |
| 4,096 roots for each shop | A small shop would add a record with nearly every refund. |
| Roots that split when refunds collide | It also spreads the refunds of past sales, which the chosen design does not. But the index must find each tree's depth, and a late index is still stuck. |
| The ledger keeps the recently used paths, and repairs stale ones | Nothing would ever be overtaken. But every receipt would carry its path, and every read node would hash it. |
| **Books: 16 roots at first, and later payments can move to a new, empty set** | Chosen. One rule serves both the busy shop and the late index. |

A book can begin only after the latest payment that the account has refunded, so no tally is ever in two. That is why the ledger keeps that expiry.
The index decides when to begin one, and the clients only do as it says: a wrong book is declined.

The tally has a digest of its refunds' amounts and references. The ledger never reads it. But a client that rebuilds it from the index's list, and then has its refund paid, knows that the list was whole.
That replaces the windows of 30 seconds and the shared ids, and the trust in the index.

## The evidence

In the details, it would have needed no new field in a payment. But receipts carry details to every read node, and it has 0.3 to 2.5 KB.
So it follows the signature, and lanes check it with that. A receipt gains only the 72 bytes of the two roots and the book, or 104 with a peak.

Read nodes execute too, so the proof of a payment must end in something that each of them has.

| the proof ends in | verdict |
|---|---|
| a certificate | 21 signatures for each refund |
| a recent `ancestors` root, kept in a record | Every partial block would write a record, also on an idle chain. |
| **a peak of the accumulator of ancestors** | Chosen. Every node has the peaks, also after a snapshot, so the state gains nothing. A peak lasts about as long as the payment is old, so the clients wait for one that will outlast 8 partial blocks. |

A key that may pay brings no proof. It could send the money anyway, and its refunds then need no archive.

A seizure's evidence is signed with the act. We first meant to keep it outside the signatures, since it might go stale while the officers sign. It cannot: a frozen account makes no refunds, and any other act on its cases uses up the version.

## Across the switch

The ledger knows nothing of earlier refunds, and nothing could tell it of them. It could deny every earlier sale to keys that may only refund, but then no till could refund yesterday's sale on the day after the switch.
So an earlier sale's tally starts at zero, and the libraries also subtract what the index lists. They wait until the index is in version 5, since it then has every earlier refund.
A thief can give back once more a sale that was refunded before the switch, to its payer, and within the budget that such keys still need.

We later tried to close that. In version 4 a refund and a plain payment leave the same balances and records, so only the receipts since a sale tell whether it was refunded, and validators do not keep them.

| option | verdict |
|---|---|
| Refuse the proof of a payment whose header has no version, so that only keys that may pay refund it | Built, in three lines. `TestRefundsFromBeforeTheSwitchToVersion5StillCount` then failed: a till could refund none of the 7 that were left of a sale of 10. Every till would lose all its earlier sales at the switch. |
| The till brings the earlier refunds as evidence | A thief leaves them out. Nothing short of every receipt since the sale proves that there are no more. |
| Nodes count the earlier refunds at the switch | They have pruned different blocks, and would compute different roots. |
| Count them in version 4 already | That changes the state roots of a released version. |
| An owner key first writes each refunded sale's tally, from the index's list, and then opens the earlier sales to its tills | Sound, if that index is whole. But tills stop until each shop has done it, and it takes a new kind of payment for one switch. Not built. |

A third attempt asked whether any rule can close it. Take two chains that differ in one receipt: a refund in one, and a plain payment of that amount in the other.
A minute later their ledgers are equal, and only the hashes of their headers differ. A till's refund must be paid in the second, and no refund in the first. So its evidence must be something that cannot be made for the first.
The receipts' trees are in the order of execution, so from the hashes that takes every receipt since the sale. Short of that, somebody must vouch. So each rule refuses the earlier sales, or trusts a signer:

| option | verdict |
|---|---|
| The operators vouch: the switch names a root of all earlier tallies, which anybody with an archive can check | It needs the whole history, and a path from an index that holds every shop. Refunds between the act's draft and the switch are still missed, unless refunds stop meanwhile. |
| Nodes count refunds beside the state root for 90 days, and the switch takes that in | Every chain would wait 90 days for version 5, and a snapshot's count would have no proof. |
| Only keys from before the switch refund earlier sales | Those are the keys that a thief would find, and a replaced till loses its sales. |
| A key that may only refund loses an earlier sale once that is 90 days old | The hole would close 90 days after the switch. But it is open just while most such sales matter, and then honest refunds fail. |

None was built. Nor does it help to leave earlier sales to keys that could pay the sum anyway: that is the first table's first row, since a till's key cannot.
The two promises, "no key refunds more than a payment" and "a till refunds an earlier sale", ask for opposite verdicts on the same state and the same evidence. We keep the second, since it fails for every honest shop and the first only after a theft.

**Who can lose what.** The tally of an earlier sale starts at zero, and from there the cap holds. So the excess is at most what was refunded or seized of that sale before the switch, once.

| who | can make the shop lose |
|---|---|
| a thief with a key that may only refund | that excess, paid to the sale's own payer, within the key's budget. The same thief can give back every sale that was *not* refunded, and before the switch could pay anybody |
| an index that hides an earlier refund | that excess, and only when the shop itself asks for another refund of that sale |
| a key that may pay | nothing that it could not send anyway |

No customer and no other account can lose anything, no money is made, and no sale from after the switch is touched. A chain that begins in version 5 has no such sales.

## What it costs

`go test ./chain -bench RefundEvidence`, on a busy Xeon with SHA instructions. Each time is the best of 40 runs of 300.

| other tallies in the tree | check, without a proof | signed bytes | with the proof of a sale of 90 days ago | signed bytes |
|---|---|---|---|---|
| 0 | 1.8 µs | 473 | 14.9 µs | 2,152 |
| 64 | 5.2 µs | 697 | 16.8 µs | 2,376 |
| 4,096 | 8.5 µs | 1,017 | 19.7 µs | 2,696 |
| 1,048,576 | 11.5 µs | 1,113 | 22.0 µs | 2,792 |

A refund of version 4 with the same reference has 222 bytes. At the retail mix's 3%, and with 4,096 tallies in each tree, a validator's checks thus gain 0.26 µs a payment, or 0.59 if every refund has a proof.
Its sub-blocks gain 24 or 74 bytes a payment, and the read nodes' stream 2 or 3.

Executing, merging and hashing a refund takes 1.8 to 2.1 µs on one core, and a plain payment 0.4 (`BenchmarkRefunds` in package ledger, the best block of each of three runs). That adds 0.05 µs a payment.
`BenchmarkExecutingRetail` could not tell the two apart on that machine: a partial block of 10,000 payments took 16.8 to 18.7 ms before and 14.8 to 17.7 ms after, in three alternating runs.

An account's records stop growing at 1,428 bytes in its first book. Widened twice, they have about 376 KB.
The index rebuilds a tree from its rows for each refund, which is why it moves on at 4,096 rows. In the widest book it cannot, so past 16 million refunds by one account each takes longer.

## What went wrong on the way

- The SDK first kept a refund's evidence under the purchase's object, and `pay` copies that. Only the tests on a real devnet showed it.
- The load's hosts divide the payments by payee, so a shop's refunds come from all of them. Each now steers the sale's salt to a tree that it alone changes.
  It does not retry an overtaken refund: it sends the money back as a plain payment instead. So no run has timed the libraries at 900 refunds a second at one shop.

## What was open at commit 55fcbc4c

The ledger does not count the refunds from before version 5. So a refund that is sent without the libraries, or through an index that lies, can give such a sale back once more. [Version 6](version-6.md#sales-from-before-version-5) has since denied such sales to keys that may only refund.
