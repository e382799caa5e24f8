# What version 6 needs

> Area: state. The rules that would make a freeze, a stop and a key's limits bind a validator that lies, and what each breaks. Not built.

Version 5 is released, so its rules stay. Until a chain switches, honest lanes refuse what `chain.CheckRestrictions` objects to. That binds no validator that lies or runs 0.4.0, and judges by a state that is some hundred ms old.
Nothing here has been measured. Each rule would be a field of `chain.Rules`.

| rule | options | what it breaks for clients of version 5 |
|---|---|---|
| **A stopped account changes only keys** | `permit` asks `IsKeyChange`, in place of the right to manage. The payment is void | Nothing: lanes already say `account_stopped`. A client that executes blocks needs the rule |
| **A fence comes first** | (a) `executeHold` passes the attempt before it looks at the deadline, and `hold_closed` then writes a fence for a hold. (b) A fenced hold that does not outlast its purchase is void, as lanes have it | (a) Old clients take that decline as no fence, which is safe, but `PutsUpFence` must then know the version. (b) Nothing. **Prefer (b)** |
| **A key ties up only what it could spend** | (a) `stagePayment` calls `CheckRestrictions`, and voids. (b) `UseAuthority` calls every key limited that has neither `pay` nor `payout`, so `setReserves` declines beyond two reserves | (a) Nothing, but it keeps a margin that execution does not need, a list of kinds, and a read that trials must vouch for. (b) A decline with `storage_reserve`, which clients know, in place of a denial. **Prefer (b):** it binds kinds that do not exist yet |
| **A freeze keeps what a seizure can take** | (a) `setReserves` lets no frozen account's reserves rise. (b) A seizure ignores the storage reserve | (a) A full account could not replace a stolen key, and one that expects the order fills up first. (b) An account can hold less than its reserves, and then adds no record until it is topped up. Whoever shows "must stay" has to allow for that. **Prefer (b),** which also covers what was stored before the freeze |
| **A seizure says whether it returns a payment** | (a) Leave it to the command. (b) A new form of the act with "none", and the old one is void | (b) Every library that drafts a seizure, and officers can still say "none" wrongly. **Prefer (a)** |

With the preferred options `CheckRestrictions` and the lane's call of it go, once no chain runs version 5.

Money that is held is beyond a seizure too, for 31 days, and an account can hold its all for an accomplice before a freeze. That is documented, and keeps a hold's promise to its shop.

## Refunds from before version 5

No rule can both cap such a sale and let a till refund it: [two chains that need opposite verdicts have the same state](capping-refunds.md#across-the-switch). So the choice is whom to trust.

| option | what it breaks |
|---|---|
| Such a sale needs a key that may pay, within its budget, so a refund key gains nothing | Tills lose all sales from before the switch to 5, and get `key_lacks_right`. That was built once, and failed honest refunds. It does not stop an index that lies to an owner key |
| The same, but only once version 5 has run for 90 days | Only refunds of older sales, which the shop's owner key can still make. The hole stays open for those days |
| The owner writes the earlier tallies from its index | A new kind of payment, and tills wait for it |

**Prefer the second.** It needs no clock in the ledger: the operators switch to version 6 when they are ready to give those sales up, and from then on a proof whose header has no version counts as none.
A chain that began in version 5 has no such sales, and loses nothing.

## Before the switch

- A table of every kind against the freeze, the stop and each limit of a key must run on the ledger and the reference ledger. Today's runs on `CheckRestrictions` alone.
- No format changes with the preferred options, so the oldest client can stay. Test that with the released libraries, under load.
- Admission counts payments, although a refund can carry 6 KB. One source is now held to its bytes. Whether many can make a lane accept more than partial blocks carry has not been tried. A cure would need no new version.
