# What recovery still cannot do

> Area: consensus. What recovery cannot do, the cures that were built, and how they failed.

0.2.0 listed these limits. For each we looked for a refusal or a safer default, and staged it in a test that is expected to fail.
Each section says which cures were built, and how they failed. [Anchors](anchors.md) have since ended most of them.

## A successor keeps an overruled vote

The survivor's last vote was either locked by the lost majority, or overruled. Its folder is the same in both.

- **Keep only its locks.** We built that. It cures this case, and fails `TestTheBaseIsTheLastVoteWhosePayersHaveAllSigned`. It would lose final payments in the usual case, since almost every vote is locked within a round trip.
- **Refuse the export.** The ledger is then lost for good. It is refused already without `--few-reports`.

## A second successor, from copies of the keys

A successor now [begins only once the ended nodes have taken it](bugs/two-successors-double-the-money.md). That leaves the case in which none is left, or none that is asked has seen the first.
Nothing then knows of the first but the keys' notes, and a copy of a key has none.

## An end by retired operators

An empty node holds only the genesis, so to it they are the operators. An end could need a recent certificate, but a chain is ended when it makes none, and an old one proves nothing.
We built a node that takes no end until it has locked a block. That cures the test, and fails `TestAValidatorThatMissedTheEndHearsOfItFromALaterGeneration`: an emptied validator no longer learns of a true end. Retired operators could also just give it an early block first.
A deadline does not help either, since retired keys can sign anew. A node drops such an end once it gets the later history.

## A second first start

A genesis now has [a last day for `--first`](bugs/first-start-never-expires.md). Before it, a founder must [show that it is new](signing-the-order.md).
[The emptied founder's case](bugs/known-removed-founder-refills-the-others.md) follows from this one.

## Most disks of a restart, or beside newcomers, are lost

Both leave a majority of the new committee with empty disks. That majority may have locked blocks by itself, and a process that has restarted cannot say that it did not.

- **Let a newcomer whose host is older than its seat count as not lost.** We built that, and [it undid a sealed payment](bugs/standby-host-hides-a-lost-majority.md).
- **A disk that was empty when the restart began has lost nothing.** That is [built](bugs/crash-strands-a-restart-that-had-begun.md).
- **Believe any disk which shows that the restart's epoch never began.** We built that, and it ends the halt. But a backup from the halt shows the same. With the rule, `TestACopyFromBeforeARestartDoesNotShowThatItsEpochNeverBegan` locks two partial blocks at one seq.

A successor keeps all that the survivors hold, so the refusal stays for the rest.

## A restart beside an image

A draft counts only the validators that answer. A removed one may have locked more, together with a kept one whose host has gone back to an image.
The draft could always ask for over a minority of proven disks. But after a power cut no disk is proven, so one dead validator would then end the chain. That was not built.

## One rule about witnesses

The other halts come from one doubt: another machine may have had the seat, with witnesses that are now out of reach.
So we looked for a way to spread what witnesses know, after which a marker could count among any members. We added each rule to `model/recovery.pml`, together with `PROOF_CARRIES`:

| rule | 3 to 5 | 5 to 3 | 4 to 3 |
|---|---|---|---|
| Every validator takes the sightings of absent seats from its peers. | forks | forks | forks |
| The epoch's base carries the sightings of one of its voters, such as the proposer. | safe | safe | forks |
| It carries those of all its voters. | safe, 633,153 states | safe, 10,602 | safe, 59,262 |

Only the last is safe. It needs sightings in votes and in the proof of each epoch, and ends just one of the five halts, the short stop across a change. It is not in the code.

- **A marker counts if its process voted in the round of the base.** That is [built](bugs/crashes-as-members-change-need-an-order.md).
- **Pass receipts on through a third validator.** That would end the halt behind a cut link. It is a new part of the protocol, and was not tried. The model cannot judge it, since all of a group hear each other there.
- **Let half be enough.** The model's `HALF_PROVEN` loses a lock.
- **Let whoever has rejoined stay so in the next epoch.** So does `ALWAYS_CARRY`.
- **Believe every marker.** So does `NO_INCARNATIONS`.

No automatic cold start is safe either. Hosts that rebooted hold what hosts from images hold, and `NO_ORDER` loses a lock.

## Sealing beside a dead validator

A validator without its note signs once a supermajority has pledged without it. Of five with one dead, only three can.

- **Let three of five vouch.** Five validators withstand two liars now, and the simulator holds them to that. They would then withstand one. Of four, no number is safe: the dead one, one liar and the lost note are a supermajority.
- **Keep the note across `disk retire`.** The command means that another host may sign, so the old note may lack the very pledge that matters.
- **Let a newcomer note since when it has signed nothing.** We built that, and [it sealed a second side](bugs/standby-host-seals-a-second-side.md).
- **Let the operators sign for a lower bound.** We built that, and [took it back](bugs/removing-a-dead-validator-ends-sealing.md), since it lowers the bound for clients that never agreed.

Blocks stay final meanwhile, and the next seal covers them all.

## What else no rule can tell

Each row has two histories in which the program holds and hears the same. It must go on in the first, or a chain would end for an ordinary fault.

| limit | harmless | harmful |
|---|---|---|
| A successor lacks final payments | The lost disks held what the survivor does. | They had locked more, of which no byte is left. |
| An anchor is restored or copied | A host and its anchor lose power at some moment. | Both run on, and go back to images of that moment. Only peers that saw the later votes differ, and they may be cut off. A counter in hardware would be another anchor, with the same assumption. |
| An ended chain runs on out of reach | Its majority is dead, and the operators end it. | It is only cut off, with its clients. To them that is a chain whose minority has died, which must go on. A lease from the operators would stop every chain whose offline keys are late. |
| A needed newcomer of `--allow-halt` never runs | It has never run, so the former validators could go on. | It has run behind a cut, and locked blocks with some whose disks are lost. The lane refuses such a change, and the flag is the operators' choice to skip that. |
| A validator fails between a lane's check and the epoch's end | It signs the handover a moment later. | It dies in that moment. It cannot sign earlier, since the handover names the epoch's last block, and promises to pledge nothing after it. |
| A bad sector stops a validator whose vote is needed | The sector held nothing that matters. | It held the only copy of a locked block. So this one stops in both. |

`TestKnownIssueAnchorsThatGoBackWithTheirDisksUndoAFinalPayment` and `TestKnownIssueAMajorityOutOfReachRunsOnAfterTheEnd` show the second and the third.

Two partitions of one disk pass for two volumes. Linux could show that for plain partitions, but not what a hypervisor or a storage array puts into one snapshot, so we added no such check.
An anchor on tmpfs cannot go back in time, but is lost at a reboot. It is logged and not refused, since rehearsals without root have no other second file system.

## Seeds for which the simulator was changed

[Eight seeds](checking-recovery.md) once failed, and the simulator now avoids their cases. Those that were not its own mistakes each have a test:

| the simulator avoids or excuses | test |
|---|---|
| the loss of most disks that a restart keeps | `TestKnownIssueARestartIsStrandedIfMostOfItsDisksAreLostAndTheRestRestart` |
| a mistaken first start that is repeated, and a founder that halts on meeting it | `TestOnlyAMemoryOlderThanTheChainBeginsItWithoutTheOperators` |
| proofs that are lost to a change of members | `TestKnownIssueAShortStopAcrossAChangeOfMembersCostsAProof` |
| a crash just as a newcomer votes | `TestKnownIssueCrashesJustAsANeededNewcomerRejoinsNeedAnOrder` |

## What was open at commit 55fcbc4c

If most disks are lost, a successor can lack final payments, and keep a vote that the lost majority overruled. Shown by `TestKnownIssueASuccessorKeepsAVoteThatTheLostMajorityOverruled`.

A client or an empty node that has not seen the operators replaced believes an end that the former ones sign. Shown by `TestKnownIssueAnEmptyNodeBelievesAnEndByRetiredOperators`.

Needed validators have no anchors, and reboot, restart behind a cut link, or miss a change of validators. Their disks then look like old copies, until more validators return or the operators resume the chain. That takes every key, so a lost one means a successor. Shown by `TestKnownIssueSoundDisksWaitForAnOrderAfterMostHostsReboot`.
