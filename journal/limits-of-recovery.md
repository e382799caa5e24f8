# What recovery still cannot do

0.2.0 listed these limits. For each we looked for a refusal or a safer default, and staged it in a test that is expected to fail.
The cures below were worked through against the code and those tests. None was built, unless it says so.

## A successor keeps an overruled vote

The survivor's last vote was either locked by the lost majority, or overruled. Its folder is the same in both.

- **Keep only its locks.** That loses final payments in the usual case, since almost every vote is locked within a round trip.
- **Refuse the export.** The ledger is then lost for good. It is refused already without `--few-reports`.

## A second successor, from copies of the keys

A successor now [begins only once the ended nodes have taken it](bugs/two-successors-double-the-money.md). That leaves the case in which none is left, or none that is asked has seen the first.
Nothing then knows of the first but the keys' notes, and a copy of a key has none.

## An end by retired operators

An empty node holds only the genesis, so to it they are the operators. An end could need a recent certificate, but a chain is ended when it makes none, and an old one proves nothing.
A deadline does not help either, since retired keys can sign anew. A node drops such an end once it gets the later history.

## A second first start

A genesis now has [a last day for `--first`](bugs/first-start-never-expires.md). Before it, rebuilt founders and new ones hold and hear the same.
[The emptied founder's case](bugs/known-removed-founder-refills-the-others.md) follows from this one.

## Most disks of a restart, or beside newcomers, are lost

Both leave a majority of the new committee with empty disks. That majority may have locked blocks by itself, and a process that has restarted cannot say that it did not.
To go on would risk those under the same id. A successor keeps all that the survivors hold, so the refusal stays.

## One rule about witnesses

The other halts all come from one doubt: another machine may have had the seat, with witnesses that are now out of reach.

- **A marker counts if its process voted in the round of the base.** That is [built](bugs/crashes-as-members-change-need-an-order.md).
- **Count a majority of both the old and the new members.** It is safe, but does not end the halt in the tests: the validators that are missing are enough to have been that machine's witnesses.
- **Pass receipts on through a third validator.** That would end the halt behind a cut link. It needs signed statuses, which is a new part of the protocol.
- **Believe every marker.** That ends nearly all of them. The model's `NO_INCARNATIONS` and `PROOF_CARRIES` show it losing locks.

No automatic cold start is safe either. Hosts that rebooted hold what hosts from images hold, and `NO_ORDER` loses a lock.

## Sealing beside a dead validator

A validator without its note signs once a supermajority has pledged without it. Of five with one dead, only three can.

- **Let three of five vouch.** Five validators withstand two liars now, and the simulator holds them to that. They would then withstand one. Of four, no number is safe: the dead one, one liar and the lost note are a supermajority.
- **Keep the note across `disk retire`.** The command means that another host may sign, so the old note may lack the very pledge that matters.
- **Let a newcomer note since when it has signed nothing.** That is [built](bugs/restarted-newcomer-stops-sealing.md).
- **Let the operators sign for the lower bound.** That is [built](bugs/removing-a-dead-validator-ends-sealing.md) too, so sealing never ends for good.

Blocks stay final meanwhile, and the next seal covers them all.

## Seeds for which the simulator was changed

[Eight seeds](checking-recovery.md) once failed, and the simulator now avoids their cases. Those that were not its own mistakes each have a test:

| the simulator avoids or excuses | test |
|---|---|
| the loss of most disks that a restart keeps | `TestKnownIssueARestartIsStrandedIfMostOfItsDisksAreLostAndTheRestRestart` |
| a mistaken first start that is repeated, and a founder that halts on meeting it | `TestKnownIssueRebuiltFoundersBeginASecondChainAndRefillEachOther` |
| proofs that are lost to a change of members | `TestKnownIssueAShortStopAcrossAChangeOfMembersCostsAProof` |
| a crash just as a newcomer votes | `TestKnownIssueCrashesJustAsANeededNewcomerRejoinsNeedAnOrder` |
