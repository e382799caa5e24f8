# One store for all state that outlasts a payment

> Area: state. All lasting state lies in one log of records, with one proof and one bound on its growth.

## The problem

Holds, keys with budgets, guardians, freezes, requests and payouts each need state beside the balances. Each would have needed its own
layers, root, snapshot, proof and bound. The sizes are set by holds: 10 million open, a million expiring in one second, and 100,000 changes a second.
Clients of the previous release must still verify balances, so pages and the state root's five fields could not change.

## Where records lie

Only the last option was built. The others' figures are estimates.

| option | hashing a change | a checkpoint of 10 million | |
|---|---|---|---|
| buckets by the key's hash | a bucket and about 6 branches, all cache misses | all of it, since every part changes | Proves absence. Anyone can grind keys into one bucket |
| a trie by the key's hash | about 8 branches | the same | Proves absence, but has pointers and a node for each record |
| numbered slots with a free list | a page and about 5 branches | nearly all, once freed slots are reused | Needs classes of size |
| **a log with a bit for each live record** | its own bytes, in sequence, and its segment's bits | the new segments, and 2 MB of bits | Absence has no proof, and dead bytes can double the memory |

Accounts' absence has no proof either, and the ledger itself refuses whatever a node's lie about absence could tempt a wallet into.
A segment is one slice of bytes and the index is integers in 1,024 shards, so the collector has nothing to scan, and nothing grows at once.
The log hangs under `replay` only once it has a record, so no code asks for the version, and older chains keep their roots.

Held money and flags are a record too. A second tree over the accounts would have proved that nothing is held, at 13 bytes for every account.
The flags are repeated beside the balances, so a plain payment reads no record.

A hold with a fee and a 16-byte reference takes **250 bytes**, with its share of the standings (10 million holds among as many accounts).
Beside them a plain payment took 820 ns of processor time to execute, against 843 before.

## Expiry

Each segment sorts its own rows by deadline, at two bytes a record. A queue for each second would have kept entries of captured holds for a month, which is growth for free.

| a full sweep of 1,024, on 4 busy cores | serial time in each partial block |
|---|---|
| one record after another | 9.3 ms |
| [tried side by side](ledger-side-by-side.md), with look-ups in runs and a search from the front of each queue | 2.7 ms |

A million holds are thus closed at once. At 1,024 in each partial block their money was back only after 98 s, so the rate now follows the time that a partial block has to spare.
`BenchmarkHolds`, once, on five busy cores:

| payments a second | swept in each partial block | its execution, without and with the sweep | a million take |
|---|---|---|---|
| 25,000 | 4,894 | about 0.8 and 8.0 ms | 20 s |
| 100,000 | 2,048 | 3.3 and 7.4 ms | 49 s |

Two ways to do better were weighed and not built. *A standing could note its latest deadline,* which frees an account with only expired holds at once, but changes what a balance's proof means in every client.
*The sweep could run between partial blocks,* since no receipt depends on it, but then a layer would change after readers have seen it.

**Wrong at first:** every record was swept by execution. Then each till's sale came to leave a record for a minute, and at the target that is 25,000 sweeps
on the way to 'paid'. Those have no owner, and their expiry changes nothing else. So the merge drops them, a segment at a time.

## The bound

| option | why not |
|---|---|
| a deposit for each record | It leaves odd cents in every balance. |
| one free allowance for all, as for accounts | One account could use it up. |
| a few free records for each account | Accounts are free too: 100,000 a day with 5 KB each are 180 GB a year. |
| a thousandth of the room that is left | 7,000 accounts bring that down to 2 KiB. |
| **16 MiB, halved with each 128 MiB in all** | Chosen. Free growth ends near 2 GiB, and takes 520,000 accounts. Others then need 1.00 in their balance. |

**Wrong at first:** another account could add to a record for free, so that no capture would fail. But captures can grow a hold tenfold, so a few dozen accounts
could have filled the 2 GiB. Now all growth counts. The price is that a capture which keeps its hold open can be declined during such an attack.
