# Version 6

> Area: state. Five rules that make a freeze, a stop and a key's limits bind a validator that lies. No format changes, so the clients of version 5 stay.

**The problem.** Independent tests of 0.4.0 found that a frozen account could [put its money beyond a seizure](bugs/records-tie-up-money-beyond-a-freeze-or-a-key.md), that a till's key could tie up its shop's balance,
that a stopped account could [change homes](bugs/stopped-accounts-key-changes-homes.md), and that a late hold [missed its fence](bugs/holds-late-deadline-writes-no-fence.md). A refund key could also [give an old sale back twice](bugs/uncounted-sale-goes-back-twice.md).

Version 5 is released, so we first had lanes refuse the first four, by `chain.CheckRestrictions`. That binds no validator that lies or runs 0.4.0, and judges by a state that is some hundred ms old. It stays for chains that have yet to switch.

## The rules

The options were weighed by argument, and only the chosen ones were built. Each is a field of `chain.Rules`.

| rule | chosen | not chosen |
|---|---|---|
| A stopped account changes only keys | `permit` asks whether the payment changes keys, and not only for the right to manage | |
| A fence comes first | A fenced hold that does not outlast its purchase is void, so no deadline can come before a fence | Pass the attempt first, and let `hold_closed` write a fence. Whether a receipt fences would then depend on the version, in three libraries |
| A key ties up only what it could spend | The bound of two reserves also holds for a key with neither `pay` nor `payout`. That binds kinds that do not exist yet, and the decline is one that clients know | Execute `CheckRestrictions`. It keeps a margin that execution does not need, a list of kinds, and a read that trials must vouch for |
| A freeze keeps what a seizure can take | A seizure ignores the storage reserve. That also covers what was stored before the freeze | Let no frozen account's reserves rise. A full account could not replace a stolen key, and one that expects the order fills up first |
| No sale goes back twice | A key that may only refund is denied a payment that may be from before version 5 | See below |

## Sales from before version 5

No rule can both cap such a sale and let a till refund it: [two chains that need opposite verdicts have the same state](capping-refunds.md#across-the-switch).
The first cure denied those sales at the switch to 5, when they were a day old, and failed honest refunds. A second switch lets the operators wait until shops can give them up, and needs no clock in the ledger.

**Our plan was wrong in one respect.** It said that a proof whose header has no version would count as none. But the proof is in the evidence, which is checked with the signature and is in no receipt.

| where to decide | verdict |
|---|---|
| With the signature | A sub-block belongs to no epoch, so its validity cannot depend on the version. And released clients attach a proof for every added key, also for one that may pay. |
| A mark in the refund that says "my proof has a version" | Released clients neither write nor read it, so the oldest client would rise. |
| In the lane alone | Exact, also for transfers, but a validator that lies passes it. |
| **In the ledger, by the expiry in the sale's id** | Chosen. `Committee.CountedFrom` comes from the epochs' proofs. It is too strict by the minute that a purchase can live, and denies every Ethereum transfer, whose id has no date. |

A successor must inherit that slot. Our first thought was to read the version in its parent's genesis. But a genesis has the same id without its version, so two nodes with the same chain id could have disagreed.
It goes by the parent's `closed`, which the id covers, and which begins with version 5.

## The clients of version 5

Every receipt of version 6 has a form that version 5 knows, and no client executes but [`verify`](bugs/verify-judged-a-later-version.md). So the oldest client stays 5, which a genesis or a switch must say: one that names none shuts out all earlier clients.
`kestrel genesis`, the devnet and `act draft validators` name it. A draft by 0.4.0 does not, so the manual says to draft with the new program.

The Java library asked whether the chain had reached its own latest version, to know whether it takes cards. Raising that number would have stopped it on every chain in version 5.

Lanes of this release already refuse what the first two rules void, and the last is the only other that denies anything. So a payment in flight at the switch ends as it would have, unless it is such a refund, a limited key's third reserve, or a seizure that now succeeds.

## What it costs

- On a chain that began before version 5, tills lose the sales from then, and for good all Ethereum transfers. A key that may pay refunds those. A chain that began later loses nothing.
- After a seizure an account can hold less than its reserves, and adds no record until it is topped up. A raised reserve could already do that.
- A till without a budget is now bound like one with a budget, where an account has outgrown its free storage.
- A payment whose key may pay takes one more test of its rights. That was not measured.

## The tests

`TestEveryKindOfPaymentKeepsToTheFreezeTheStopAndEachLimitOfItsKey` draws a freeze, a stop, a grant and a full account. It tries 23 payments of every kind but acts, in the ledger and the reference ledger, against one table of what each needs, spends and stores.
After each, a seizure must still take all that was frozen. `TestWhatVersion6Changes` pins both versions' results.
`TestUpgradeFromTheLatestRelease` rolls a network of 0.4.0 forward and switches it under that release's load. The tests from 0.3.0 switch once through version 5, and once straight to 6.

We also rolled three validators and a read node of 0.4.0, and switched them, while the command, the SDK and the Java till of both releases paid. All 1,233 payments were paid, none failed, and the proven balances and an index of 0.4.0 agreed. That was one run.

## What stays open

- **An index that hides a refund from before version 5** can get a key that may pay to refund that sale once more. The libraries have only its word for those. `TestKnownIssueAKeyThatMayPayRefundsAnUncountedSaleAgain` shows the cause.
- **A seizure that returns a payment without naming it** lets that be refunded too. No ledger can know which payment an order means. A form of the act that says "none" would break every library that drafts one, and officers could still say it wrongly.
  So the command needs `--payment` or `--no-payment`, and what each officer signs says which it is. `TestKnownIssueAPaymentThatASeizureDoesNotNameIsRefundedToo` shows it.

Money that is held is beyond a seizure too, for 31 days, and an account can hold its all for an accomplice before a freeze. That is documented, and keeps a hold's promise to its shop.
