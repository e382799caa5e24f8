# Version 4 of the protocol

Independent tests found these faults in the rules of version 3. Its blocks must keep verifying, so the cures are a new version. It adds no denial or kind of payment, and its one new reason cannot occur on a chain that has run version 3 for a minute.
The options below were weighed by argument. Only the chosen ones were built, and none was timed.

| fault | chosen | rejected |
|---|---|---|
| [A revoked key's guardian](bugs/revoked-keys-guardian-takes-the-account.md) | The loss of any owner key cancels the pending change. | Remember which key named it: a thief would name it with a second key, and the keyring's encoding would change. Let an objection or a resumption cancel it: a hostile guardian could then undo its own removal, or provoke the owner into doing so. |
| [A mandate's captures](bugs/mandate-ties-up-the-whole-balance.md) | Bound what any other account can cause. | Mark the holds of limited keys: that misses those of version 3. Charge the steps to the payee: a record has one owner. |
| [A key that may only refund](bugs/known-refund-key-pays-anybody.md) | Demand a budget or payees, also of older keys. | Check the refunded payment: see below. |
| [A hidden freeze](bugs/a-node-can-hide-a-freeze.md) | The top bit of the nonce marks a standing, and the root says that it does. Pages and snapshots keep their encodings. | A field in each row: the switch would hash every page again. A sorted tree of records: it would replace the whole log. Judge by the epoch of the proof: the first headers of version 4 carry roots of version 3. |
| [A hold for a frozen part](bugs/hold-for-a-frozen-part-is-placed.md) | Try the payees of its capture. | A leg for each part: every reader of postings would change. |
| [A request paid on both sides of a switch](bugs/a-request-is-paid-twice-across-the-switch.md) | Decline what an earlier version could have paid. | Build the missing records at the switch: the ledger has only the ids of past purchases. Call it void: the wallet would wait a minute for nothing. Call it `already_paid`: that may be false. |
| [A repeated removal of a guardian](bugs/repeat-puts-off-a-guardians-removal.md) | Keep the time. | Have the command look first: the libraries would need the same, and it can race. |

A program of 0.2.0 cannot check the new roots, and already stops at any version that it does not know. Folders get format 11 at the switch, so that 0.2.0 cannot take one for damaged.

## What it leaves open

**The ledger does not cap refunds.** It would have to know each payment's payer and amount, and it forgets a payment after a minute.

| option | drawback |
|---|---|
| A record for every payment | At 100 bytes each, 1,000 payments a second fill all 8 GiB in a day. |
| The refund carries the original's terms | They show what the id stands for, but not that it was paid. Anybody can invent them. |
| The refund carries the original's proof | Execution would verify certificates of past epochs and chains, and a pruned payment could not be refunded. |
| A tally for each refunded payment, against which clients check the index | It must last for good, or refunds need a deadline. A busy shop's tallies would soon stop the tills whose keys have budgets. |

**A payout's id lasts for good.** Each [known cure](payouts.md#what-an-id-costs) either lets a repeated payout pay twice, or changes what a payer must do.
