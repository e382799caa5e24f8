# Free accounts, and declines that say why

> Area: state. Only accounts that are opened faster than a daily allowance keep the reserve, and a decline carries a proven reason.

**The problem.** Every account that was opened after the genesis had to keep a reserve of 1.00 for ever. The devnet's reserve was 0, so nobody met the rule until an independent review
followed the tutorial on the network that the runbook builds. A new shop sold for 12.50, refunded 2.00, and could not refund the rest. A first sale of 0.80 was declined.
An issuer could not redeem the 5,000.00 that it had issued. The receipt said only "declined", and the TypeScript SDK added "the payer has too little" about a payer with 88.50.

**What the reserve is for.** Every node holds every account in memory, and accounts are never deleted. Without the reserve, one coin opens accounts as fast as the chain runs:
at 25,000 a second and 48 bytes each, that is about 100 GB a day.

**No exception for refunds can work.** A first sale and its full refund leave every balance as it was, and one more account. An attacker can play both parts, and repeat.
So any rule that allows that pair must delete the account, charge someone, or use up something other than money. These options were weighed on paper, and only the last was built.

| option | verdict |
|---|---|
| Exempt refunds, or payments back to whoever opened the account | Rejected. It removes the bound, as above. |
| Delete an account when it is empty, as Polkadot and Solana do | Rejected. Stored receipts name accounts by number, so a number cannot be used again. It would also still decline a first sale of 0.80, and a refund that leaves 0.50. |
| The payer who opens an account keeps its reserve, or pays a fee | Rejected. A shop's first customer would lose 1.00 without having agreed to it. |
| The same, but only for a day | Rejected. Each account needs a count and a date under the state root, and a balance no longer says what can be spent. |
| Accounts must be opened by a deposit before they can be paid | Rejected. Paying a new address is the first thing that every wallet tries. |
| A limit on openings a second | Rejected before, because an attacker can use it up and shut newcomers out. |
| A fixed number of free accounts, and the reserve after that | Rejected. An attacker uses them up in minutes, and the old behaviour is then back for good. |
| **A number of free accounts that grows with the chain, and the reserve beyond it** | Chosen. |

The last is the old rule made more general. That rule exempted accounts whose number was below the count of the genesis; now that count grows, by 100,000 a day unless the operators choose otherwise.
It needs no new state, because accounts are already numbered in the order of their opening. With 0 a day it is exactly the old rule.
The accounts are bounded by the allowance plus the attacker's money divided by the reserve, and nobody who brings 1.00 is ever shut out.

**What it does not cure.** An attacker can use up the allowance at no cost, and keep it used up with about one payment a second. A first payment below 1.00 is then declined.
A new shop keeps its reserve until its turn comes, which takes 14 minutes for every 1,000.00 that the attacker has tied up ahead of it. Unused allowance is kept, so after a quiet year an attacker can claim
36 million accounts, or 1.8 GB, at once. A cap on that would need a counter in the state, and the operators can lower the rate instead.

**The devnet** takes the same two flags as `kestrel genesis`, from one definition. `kestrel bench` keeps a reserve of 0, so its outcomes are those of earlier runs.

**The reason for a decline.** A node could have worked the reason out on request, but that would be its word alone, and would need old balances.
The outcome's byte in a receipt's leaf had four values, so the reason went into its upper half. Proofs, and every node's own execution, then cover it with no further rule.
A paid receipt has the same bytes as before, in the leaf, the stream and JSON. A declined one has one more byte in the stream. All three models (the simulator's, the checker's and the audit's) derive the reason for a payment themselves.

**Cost.** `BenchmarkFollow` ran five times on each side of the change, alternately, on a busy machine. Its median was 2.07 µs of processor time a payment before (1.90 to 2.23), and 2.03 after (1.92 to 2.26).
Its frames took 28.69 bytes a payment on both sides. The allowance is only computed for a balance that is below the reserve.

**Simulation.** The simulator's operators now also change the number of free accounts. 400 seeds of `storm-money` broke no promise. With one free account too many planted in the ledger, a run of 200 seeds stopped at its limit of ten failures.

**What went wrong.** The words for each reason first went into a module of the devnet's page that the index does not serve, and the explorer came up blank. The browser test found it.
