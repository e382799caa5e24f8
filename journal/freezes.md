# Freezes

> Area: state. Freezes are acts whose version lies in the account's record. Old tills are spared the new reasons.

A licensed issuer must be able to obey a court, and nothing could be frozen. The operators' two thirds are too slow for that, so they appoint compliance keys.

Freezes are acts and not payments, because a seizure may wait days for its second signer and must still happen once. The question was whose version they use.

| subject | |
|---|---|
| One for all freezes, or one for each compliance key | Any other freeze supersedes a seizure that is waiting for its signer. |
| One for each account, in the governance state | That state is copied at each act, hashed at each block and sent whole to clients. It would grow by 95 bytes for each account, for ever. |
| 256, by the address's first byte | Bounded, but among 50 orders drafted together, two collide 99 times in 100. |
| **One for each account, in that account's record** | No collisions, and no cost in each block. |

Only the last was built. `Governance.For` splices the record into the state, so lanes, execution and clients judge these acts with the code that they had.
We missed one reader: `kestrel_act` still asked the bare state, so submitting a seizure again timed out. The example found that.

The account's flags repeat what its cases stop, and the ledger tests them for each leg. So a new kind of payment is bound without knowing of freezes,
and a payment between accounts without flags does no more work. One case needed its own line: a capture's legs leave the customer,
so a frozen shop could have passed on what it is owed as a part.

A seizure does not take held money, because an account's holds cannot be listed. They cannot be captured either, and end within 31 days.
A freeze is for a whole account: there is none for an amount.

## Tills of 248c536e

Their Go client fails to decode a whole event if one receipt has an unknown reason or act, and gets the same event from every node. Its `statement` stopped
at the first freeze with "no current node is in reach". Any new reason would have let a stranger stop such a till.

Renaming the member for new reasons would have burdened every client for good, and a new parameter is refused by old nodes. So a node knows that client by its
subprotocols, and leaves those members out of its events. The index does not: that client gets an error for a page with a freeze, or with such a decline if it asks for declines.
