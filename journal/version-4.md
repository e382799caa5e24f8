# Version 4 of the protocol

> Area: releases. The rules of the ledger that version 4 mends, and those that it leaves.

Independent tests found these faults in the rules of version 3. Its blocks must keep verifying, so the cures are a new version. It adds no denial or kind of payment, and its one new reason cannot occur on a chain that has run version 3 for a minute.
The options below were weighed by argument. In this table only the chosen ones were built, and none was timed.

| fault | chosen | rejected |
|---|---|---|
| [A revoked key's guardian](bugs/revoked-keys-guardian-takes-the-account.md) | The loss of any owner key cancels the pending change. | Remember which key named it: a thief would name it with a second key, and the keyring's encoding would change. Let an objection or a resumption cancel it: a hostile guardian could then undo its own removal, or provoke the owner into doing so. |
| [A mandate's captures](bugs/mandate-ties-up-the-whole-balance.md) | Bound what any other account can cause. | Mark the holds of limited keys: that misses those of version 3. Charge the steps to the payee: a record has one owner. |
| [A key that may only refund](bugs/known-refund-key-pays-anybody.md) | Demand a budget or payees, also of older keys. | Check the refunded payment: see below. |
| [A hidden freeze](bugs/a-node-can-hide-a-freeze.md) | The top bit of the nonce marks a standing, and the root says that it does. Pages and snapshots keep their encodings. | A field in each row: the switch would hash every page again. A sorted tree of records: it would replace the whole log. Judge by the epoch of the proof: the first headers of version 4 carry roots of version 3. |
| [A hold for a frozen part](bugs/hold-for-a-frozen-part-is-placed.md) | Try the payees of its capture. | A leg for each part: every reader of postings would change. |
| [A request paid on both sides of a switch](bugs/a-request-is-paid-twice-across-the-switch.md) | Decline what an earlier version could have paid. | Build the missing records at the switch: the ledger has only the ids of past purchases. Call it void: the wallet would wait a minute for nothing. Call it `already_paid`: that may be false. |
| [A repeated removal of a guardian](bugs/repeat-puts-off-a-guardians-removal.md) | Keep the time. | Have the command look first: the libraries would need the same, and it can race. |
| [An authorization for a version to come](bugs/authorization-for-a-version-to-come.md) | Add a part of the change's id to the version, modulo 2⁵³. | Prove the keyring: private nodes give no such proofs. Add only 32 bits, to keep versions rising: any key of the account could search for an id that leads to the signed version. |
| [A removal that hits the next guardian](bugs/held-up-removal-takes-the-next-guardian.md) | Its field for the version names the guardian. Version 3 ignores that, so clients need not know which runs. | Demand the version: the guardian could fend it off. A new field: every reader of details would change. |
| [A part that a node invents for a hold](bugs/ledger-pays-an-invented-part.md) | Decline a part that is neither the hold's nor raised. | Leave it to the clients' proofs: a private node can call the hold pruned, and gives no proof of its record. |

Two more rules have their options in their own entries: [what a revoked key has added](bugs/key-outlives-the-key-that-added-it.md), and [a recovery in a halt](bugs/recovery-falls-due-in-a-halt.md).

A program of 0.2.0 cannot check the new roots, and already stops at any version that it does not know. Folders get format 11 at the switch, so that 0.2.0 cannot take one for damaged.

## What it leaves open

### A cap on refunds

The ledger would have to know each payment's payer and amount, and it forgets a payment after a minute.

We built the cheapest cap: a record of 96 bytes for each refunded payment, with the limit that its first refund states and the sum so far. It declined a second refund in full. But it failed in plain use.
A payment can be refunded at any time, so no tally may ever end. On an otherwise empty ledger, a till whose key has a budget was declined with `storage_reserve` after 174,800 refunds, and nothing ever frees that room.
By arithmetic, 1,000 payments a second with 3% refunds use up all free storage in 9 days, and all 8 GiB in 35. From then on nobody could place a hold or add a key. At 100,000 a second that takes 8 hours.
It also paid a refund of an invented payment, so it would not have stopped a stolen key. We removed it.

| other option, not built | drawback |
|---|---|
| A record for every payment | At 100 bytes each, 1,000 payments a second fill all 8 GiB in a day. |
| Tallies that end, and a deadline for refunds | Even 30 days need 7 GiB at 1,000 payments a second. |
| The refund carries the original's terms | They show what the id stands for, but not that it was paid. Anybody can invent them. |
| The refund carries the original's proof | That stops a refund to a stranger, but not a second refund. A thief need only buy once. And a pruned payment could not be refunded. |
| One root for each shop, of a tree of its tallies, for which each refund brings a path | This fits in memory. But the index would have to keep the trees, a refund would be a new kind of over a kilobyte, and a shop's refunds would overtake each other. |

Two results say why no small design can do it.

- **A proof needs a tally beside it.** The proof of a payment is as good after a refund as before. So a thief with a refund key buys once, and refunds that purchase until the budget is gone. The loss is the same as today.
- **A tally cannot end while its payment can be refunded.** A ledger that has forgotten it cannot tell a second refund from a first. A record that begins with the first refund is just what we built, and it is the one that outgrew its storage.

So a cure needs the proof, the tally, and either a deadline or the shops' own trees. The proof alone is a new kind of payment, since a refund's encoding has no details and its id is shared by rivals.
By arithmetic it has about 1.8 KB: the receipt, its header, 14 hashes for a full partial block, and 29 for a year of them. Execution would need the accumulator of past headers, also of a successor's parents, which it is not given.
And refunds that the manual allows would fail: those past the deadline, and those of a payment that only an index still holds.
A cap would bind only keys that cannot pay, since any other can send the same money without the label. Those keys now need a budget or a list of payees.

### Storage that strangers cannot fill

The complaint was that a [payout's id](payouts.md#what-an-id-costs) lasts for good. So we first measured what curing that would gain, by filling a ledger with holds alone, which end after 31 days.
At each step of the allowance, one account with less than a reserve placed holds of 386 bytes until it was declined. The counts of accounts follow from that.

| to bring everybody's allowance down to | accounts |
|---|---|
| 1 MiB | 124 |
| 16 KiB | 8,247 |
| 256 bytes | 658,972 |

The last takes 5.6 million holds, which tie up 51.00 in all. Renewing them takes 2.1 payments a second, and payments are free. So ending the ids, or counting lasting records apart, only makes the stranger keep a script running.
Nor would the stranger need that script: a key has no deadline either, and the ledger can never drop one, since it may be all that an owner has.
While accounts and payments are free, whatever an honest account gets for nothing, a stranger's accounts get too. A floor under the allowance would let them reach 8 GiB, where nobody can store anything.
No allowance at all would impose from the first day what the attack can do at its worst. So the rule stays.

### What a key or a guardian can still do

- **A rotation keeps what a thief has added before it.** [No rule can tell](bugs/key-outlives-the-key-that-added-it.md) that from an honest one.
- **A passkey shows no amount.** WebAuthn signs only a challenge, so only a budget can bound a page that misuses it.

## What was open at commit 55fcbc4c

Added keys last for good, and holds for as long as they are renewed. So strangers can fill the free storage at almost no cost, after which other accounts need a reserve for their records. The operators can raise the limit, but only to 16 GiB. Shown by `TestKnownIssueAnAddedKeyLeavesRecordsForGood`.
