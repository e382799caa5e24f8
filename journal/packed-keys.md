# Packed keys

> Area: state. A card in 82 bytes, without shared terms, and the memory that it really takes.

**Removed.** It was built into version 5 before that counted as released, and a later version cannot have it either: a client of version 5 cannot read a page of records that holds a packed one, so its proofs of other records would fail. The commit 41c14f0e has the code, and `chain: take packed keys out of version 5` removes it.

An account with one card had three records: a keyring of 174 bytes, the key's 106 and its origin's 97. So 23 million cards filled the 8 GiB that records may take. For 100 million, each can have 85 bytes.

## Options

Only the chosen one was built. The others' bytes are counted on paper.

| option | bytes | why not |
|---|---|---|
| Store an issuer's terms once, and keep the three records. | 355 | The terms are only 26 of the 377. The rest is the account's address, which stands nine times, the card's three times, and room for guardians. |
| One record, which names shared terms by a number. | 84 | That leaves no room for a card's own expiry, or for the keyring's version once a card has been replaced. The terms need an owner, a count of their users and a way to be removed. Each tap reads a second record, and a proof needs two. |
| **One record with its own terms,** whose encoding leaves out the owner, since that is its key. | 82 | Chosen. Sharing the terms as well would save about 9 bytes. |
| The same without an owner, so that the account needs no standing. | 82, and 85 less of memory | No reserve could be asked for it. Accounts that cost nothing could then fill the whole limit, where today they fill a quarter. |

We began by looking for a way to share terms, as planned, and gave that up on counting the bytes.

## What keeps it simple

- **It is only a way to store.** A change of keys unpacks the record, runs the old rules, and packs the result if it fits. Nodes unpack it for `kestrel_records`, so the libraries read keys as before. Only the check of a proof knows the form.
- **Nothing is migrated.** An older card is packed by its account's next change of keys.
- **A full ledger declines neither a tap nor a revocation.** So `spent` has the budget's width from the start, and the version keeps all eight bytes, since a revocation scatters it.
  A key that manages is never packed: it could revoke a stolen first key, and that would then need more room. Giving a card wider limits can take a few more bytes, and so can be declined.

An account with a guardian is not packed. That would take 25 bytes more, and every reader of guardians would have to know the form.

## Measured

`go test ./internal/state/ledger -run '^$' -bench Cards -benchtime 1x`: 4 million accounts with a card each, then 8 million taps by random ones at busy shops. One run each, on two cores of a shared EPYC.

| | version 4 | version 5 |
|---|---|---|
| bytes a card, against the limit | 377 | 82 |
| bytes of heap a card, once issued | 562 | 220 |
| the same after the taps | 624 | 273 |
| the ledger's processor time for a tap, µs | 8.5 | 8.1 |
| for issuing a card | 15.5 | 18.9 |
| for a plain payment | 2.6 | 2.7 |

**So 100 million cards fit the limit of 8 GiB, but not 8 GiB of memory:** by these figures they take 22 to 27 GB. The limit leaves out each owner's standing, which is a record of 69 bytes, the index of both records, and dead ones that wait for compaction.
100 million were not run.
