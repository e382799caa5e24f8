# Commands and pages say no more than they know

> Area: clients. Commands and pages deny only what they have looked for, and webhooks end with their token.

Trying the product as a new user would found a family of faults: "no" where the truth was "I did not look", and "Live" over old data. Each invites a second payment.

| fault | options | chosen, and why |
|---|---|---|
| A reference found only incoming payments | Reword the answer; add an SQL index on the payer's references; scan the payer's rows | Scan. Another index would slow every write, and need a migration of all rows. A huge payer's query may time out, which is an error and not a no; a period bounds it. Not measured at that size |
| A request showed only its first payer | List all; page them; list some | Up to 20, with a flag for more, so strangers cannot slow the answer |
| `pay` and `receipt` pointed at each other for a pruned purchase | Advise `kestrel paid`; ask the index | Ask, since `paid` needs a request. A missing row counts as `expired` only if the index shows a party, and holds the whole lifetime |
| Webhooks outlived their token | A column; a second table; the endpoint's id | The id. The table's columns may never change, and a backup of that table alone would lose a second one, and so revive a thief's endpoint. Endpoints pause and are not deleted, so a slip in the access file loses nothing |
| The explorer showed old views under "Live" | Print each view's age; refresh all | Both. Views were left alone because replacing them lost what was being typed, so now only the nodes that differ are replaced. A settled view is asked for every 3 s, since an index fetches only 50 balances a second |
| A hung index read "Live" for 15 s | A shorter timeout; go by age | Age, with 2.5 s of silence. A short timeout would fail slow queries that succeed |
| The search took "417" for a block | Guess; show both | Both. References are indexed within an account, so the page asks for one |

Endpoints of the operator's own token are not tied to it. That token is made anew whenever its file is missing, as in a fresh container, which would silently pause them all.
Endpoints from before this change name no token, and count as the operator's.
