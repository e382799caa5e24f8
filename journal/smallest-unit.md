# A currency's smallest unit

> Area: state. An odd amount moves only if it leaves its payer with a whole balance.

**The problem.** A EUR chain took 0.000001, so one stranger's payment made a cafe's total for the day 22.000001.

| where the unit comes from | |
|---|---|
| Clients refuse odd amounts | A stranger uses another client. |
| The ledger derives it from the currency's code | Every EUR chain would start declining payments at the switch to version 3, unasked. |
| **The genesis names it, or an act** | Chosen. The accounts' hash covers it, as it does the protocol, so older clients still derive the chain id. The state encodes it only once it has been named, so other chains keep their roots. |

| what becomes of odd balances | |
|---|---|
| Round them at the act | It touches every account, and destroys money. |
| An odd amount may only empty its account | An account with a reserve cannot be emptied. |
| **An odd amount must leave its payer's balance whole** | Chosen. A rest can move and merge, but never split. The price: whoever has one can pass it to a shop, once. |

A hold stores its unit, in four spare bits of its record. Without that, an odd hold from before the act could not be captured in full, and a yen hold's fee fell due in hundredths.

Payments are tried side by side on the assumption that a higher balance forbids nothing. This rule depends on a balance's last digits, so an odd payment always executes in its turn.
The comparison with the reference ledger caught one mistake: a leg that only names accounts was declined for its amount.
The simulator and `audit/` never set a unit.
