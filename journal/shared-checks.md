# Who checks the payers' signatures

> Area: speed. Superseded. On a busy chain each payer's signature was checked by only some validators. Both designs were built and measured, and a rule for overload turned out to be a trap.

**Superseded: the sharing has been deleted.** It won the first comparison, was then [switched off](#switched-off), and was last in 010fa04. Every validator checks every signature.

On a busy chain each payer's signature is checked by only some validators. That design was built as cfd5e35, taken out again by 185cc01 because it had not been tested under faults,
and [brought back](#bringing-it-back) by bedaa73 with a policy for when to share. [Consensus](../docs/consensus.md#who-checks-the-payers) describes what runs now.

Every validator checked every payer's signature, which was 16 of its 34 µs for each payment ([the profile](serial-work.md)). A follower also showed nothing until
it had checked all of it, so on a busy machine 'paid' waited for those checks.

Whatever replaces that must keep two things. Fewer than a third of the validators cannot get a forged payment locked, also with 19 of 40 dead. And one alone
cannot get an honest validator to show one.

## The two designs

**Everyone checks everything.** This is the design of 374e45b. What is left to gain is the size of the batches. With curve25519-voi on an AMD EPYC (`BenchmarkBatch` in `chain`):

| signatures in a batch | 1 | 16 | 64 | 256 | 512 | 1,024 | 4,096 |
|---|---|---|---|---|---|---|---|
| µs for each | 41.8 | 17.5 | 17.3 | 12.3 | 11.8 | 11.2 | 10.0 |

It already gathers sub-blocks for up to 25 ms, in batches of up to 512, and averaged 15.8 µs. One batch for each partial block would save about 4 µs, but would put
28 ms of checking in front of 'paid' at 25,000 a second. So we did not tune it further. Two fifths of the cost is unpacking two points for each signature, which no batch saves.

**Each is checked by some.** A sub-block is good once 14 of 40 have checked it, its owner and its proposer included. Each validator checks a share of every partial block,
and sends everyone an *attestation* of it. It votes once each sub-block has enough checkers, or it has given up waiting and checked the rest itself. The choices within it:

- *A vote cannot be the attestation.* Any 21 votes make a certificate, and 13 of those may be liars'. For any 8 honest votes to cover every sub-block, 20 of the 27 honest validators
  would have to check each. So attestations come first and votes after, which costs a lock one more crossing of the network.
- *Showing does not wait for attestations.* The owner's and the proposer's signatures are two already. So a forged payment can now get into an honest log, and there has to be a way to cut it out.
- *Shares are checked when the partial block comes,* and not as the sub-blocks do. That makes one large batch, behind 'paid' and not in front of it.
- *Shares are drawn among the living.* With fixed shares, a dead region would leave nearly every sub-block short, and everyone would check everything just when machines fail.

## Measured

Forty validators and ten read nodes in five emulated regions, at 10,000 payments a second for 10 s, on a quiet 32-core AMD EPYC. The two were run alternately, three
times each. Dead validators were killed as the load began. CPU is for a living validator, and includes the emulation. Waits are in milliseconds.

| dead | | CPU, µs | 'paid' p99 | locked p50 | final p99 |
|---|---|---|---|---|---|
| 0 | everyone | 68.5 / 61.5 / 61.8 | never / 275 / 296 | 378 / 153 / 160 | never / 596 / 606 |
| | some | 54.0 / 54.7 / 54.5 | 203 / 198 / 198 | 193 / 187 / 187 | 640 / 635 / 638 |
| 1 | everyone | 61.7 / 61.7 / 61.6 | 384 / 261 / 251 | 194 / 148 / 152 | 688 / 591 / 598 |
| | some | 55.0 / 54.8 / 54.3 | 207 / 198 / 197 | 194 / 186 / 185 | 646 / 638 / 633 |
| 8 | everyone | 64.8 / 65.5 / 66.0 | 209 / 206 / 202 | 145 / 144 / 145 | 596 / 598 / 601 |
| | some | 58.6 / 60.4 / 60.0 | 198 / 200 / 201 | 194 / 196 / 194 | 643 / 646 / 646 |
| 19 | everyone | 65.9 / 63.6 / 62.3 | 199 / 195 / 195 | 160 / 156 / 157 | 613 / 615 / 608 |
| | some | 65.1 / 63.6 / 64.4 | 199 / 197 / 198 | 210 / 208 / 210 | 664 / 661 / 664 |

The first run of all refused 8,124 purchases, while the host was withholding processors. No other refused any, and none dropped a purchase or broke a promise.
Most of the gain in 'paid' comes from the 40 validators sharing one machine: with 8 dead there is room for either design.

Offered 22,000 a second without the regions, which is too much for both, 'everyone' finalized 15,155 / 15,971 / 15,912 a second and 'some' 18,540 / 19,583 / 16,353.
All these runs were made at cfd5e35, before any rule for overload.

In the simulator's drills, which have no limit on processors, the worst second after a failure was about the same. With 19 cut off its median over 16 seeds was 366 ms
for 'everyone' and 371 for 'some', and the longest gap between final blocks 764 and 829.

**We chose 'some',** because 'paid' is the wait that matters most, and it costs less whenever most validators are up.

## What it gives up

- **A third of the validators can get a forged payment locked.** It used to take a majority: 14 of 40 instead of 21, and 2 of 4 instead of 3.
- **Two can get one shown** by honest validators, until it is revoked.
- **Locks are 35 to 50 ms later** across five regions, and so is finality.
- **It saves an eighth of the CPU, and not the third that we expected.** The proposer and its successor still check everything, everyone checks every owner's signature
  and the proposer's own lane, and each partial block takes another message from everyone to everyone. With 19 dead it saves nothing.
- **It does not raise the highest rate on separate hosts.** Each proposer must check every payment of its turn, as it arrives.

## What went wrong

**Overload.** We first taught admission to count the waiting payments against a proposer's speed of checking. In the simulator's `hot-lane` weather, which saturates the processors,
3 seeds in 100 then refused too many shoppers: checks came in bursts at each handover, the chain stalled for 400 ms, and the limits collapsed. An earlier start for the successor
did not help (7 in 200 either way). But near that limit sharing gains nothing. So a validator that is short of processors now checks everything as it arrives, admission is unchanged, and 200 seeds of 200 pass.

**A dishonest validator's disk.** The storm with forgers was written first, and the old design failed 10 of its first 180 seeds. No forgery was locked, but the chain did not resume once the forgers had
been restarted as honest validators. We did not trace it; that design trusted whatever was on its own disk, which would explain it. This one checks its unlocked tail again after a restart.

**A forgery that was fetched for ever.** A validator that found a sub-block forged on arrival threw it away. But others had pooled it unchecked, so it saw a gap, fetched it again, and shunned
its owner anew each time. A bare majority that needed that owner never resumed (seed 15 of the storm, at the time). Such a sub-block is now kept, marked as forged.

## Bringing it back

cfd5e35 shared every partial block's checks, whatever the load. Three tests had to be adapted to it, and locks were later even when nothing was saved.
So sharing became each validator's own choice, on top of one safety rule that always holds. Under a light load, with over 12 of 40 dead, during a failover and on full links,
a validator checks everything as it arrives. The three tests are as they were. Validators need not agree on the choice, because each attests any partial block of 400 payments or more.

**The rule for overload was a trap.** It ended the sharing when the measured speed of checks was too low for the waiting payments. With 40 validators on one machine, any hiccup set it off.
Checking everything then kept the machine busy, and so kept the rule in force. These are single runs of 10 s at 20,000 a second, on a quiet 32-core AMD EPYC:

| sharing ends when | µs a payment | refused, of 200,000 |
|---|---|---|
| (2e989bc, which never shares) | 52.7 | 80,626 |
| the measured speed is too low | 51.7 | 73,374 |
| the best recent speed is too low, or the proposer has a backlog | 39.3 | 23,141 |

The second version still spent most of its time checking everything. So now the speed is measured once, at the start. A proposer's backlog counts only beyond the others', and never prolongs the
time without sharing. And a proposer checks at the normal priority: its threads had given way to those of 39 other validators. We did not measure these changes one by one.
With them the sharing stayed on at 15,000 a second, but at 17,000 proposers' backlogs still ended it twice in 10 s, and purchases were refused. That rule may still be what limits one machine.

**Seed 14 of `lossy`** passes now. We did not trace its failure at cfd5e35: any change of timing gives other runs, and the same refusal showed in seed 30 without sharing. So we compared rates instead.

| seeds that fail | without | with | |
|---|---|---|---|
| `overload-disks`, of 900 | 13 | 14 | before admission was redesigned; all carried a little under 80% |
| the five other loaded weathers of the default draw, of 50 each | 0 | 0 | this row and those below: 3b6b219, and that with sharing and [previews](previews.md) |
| `overload-disks`, `overload-links`, of 50 each | 1, 7 | 0, 7 | |
| `overload-regions`, `shrink`, `thin`, of 50 each | 14, 20, 23 | **20**, 18, 13 | |

One intermediate version failed seed 13 of `overload-disks`, which the tests run, by carrying 79.8%. Its transcript showed that a backlog of the disks ended the sharing, which we corrected. That was
not why it carried too little, though: the disks are idle at each handover, with or without sharing. Sweeps of 3,000, 4,000 and 1,500 default seeds, on three successive versions, had no failure.

**In the drills** 'paid' and the silences are about as before, except when 13 validators become slower. The longest gap between final blocks is mostly longer: locks come sooner
while everything is checked, and later again when the sharing resumes. These are medians of 18 seeds in ms, without and with sharing, before admission was redesigned:

| drill | 'paid' p99 of the worst second | longest silence | longest gap between finals |
|---|---|---|---|
| `proposer-killed` | 218, 197 | 140, 140 | 510, **548** |
| `proposer-vanishes` | 278, 278 | 233, 230 | 513, **546** |
| `successor-freezes` | 243, 238 | 194, 207 | 510, **545** |
| `region-vanishes` | 332, 321 | 282, 265 | 581, 553 |
| `19-cut-off` | 372, 364 | 294, 291 | 770, 722 |
| `13-slower` | 330, **345** | 182, 183 | 585, **658** |

## How it is tested

`kestrel sim --weather storm-forgers` makes fewer than a third of the validators accept forged payments and attest everything, among all the usual faults. They run the shipped core, so they
propose and vote for each other. `forty-forgers` has 1 or 13 such among 40, while 0, 1, 8 or 19 others die. A run fails if a forgery is locked, if an honest validator shows one while only one lies,
if anyone shuns an honest validator, or if the chain does not recover. Six planted bugs must each be found.

The plant for 19 dead was not found at first, in 60 seeds. The forgers had been caught and shunned before the deaths, so that no majority was left to lock anything. They now wait for the deaths and for their own turn.

No weather has forgers and a change of the validators together, and no run of real processes has had a forger.

## What is left of the cost of a payment

The profile is flat beyond the signatures and the state root, which is 3 to 4 µs. We tried fetching a section's stale pages before hashing them. That gave 1,777 / 1,731 / 1,720 ns for each changed account
against 1,892 / 1,785 / 1,781, too little to keep: the time is in SHA-256 itself. [Limits of scale](limits-of-scale.md) says what would have to change next.

## Switched off

Nobody had overloaded real processes with sharing on. On a 32-core machine, 40 validators were offered 56,000 payments a second for 15 s, alternately with and without it, at 871c0a3.
The machine's host withheld 19 to 68 processor-seconds in each run.

| | finalized a second, while the load lasted | slowest verdict, ms | `cut_off` |
|---|---|---|---|
| shared | 5,908 / 6,993 / 9,494 | 11,982 / 12,276 / 6,844 | 292 / 262 / 0 |
| everyone checks everything | 11,738 / 8,960 / 9,541 | 2,138 / 2,404 / 2,525 | none |

Three more runs with sharing, in an earlier sitting, dropped 0 / 2,015 / 149 accepted payments and gave verdicts after up to 11,115 / 6,128 / 9,882 ms. We have not traced why.
Our guess is that admission no longer sees the work: deferred checks are no backlog, so the processors run out where nothing measures it.

On four-core hosts with 1,500-byte packets, one validator used 34 µs a payment with sharing, against 33 at 2e989bc with large packets. So what it saves is small beside what it breaks,
and promises 8 and 9 come before speed. `consensus.Config.ShareFrom` is now 0 in a validator. The simulator still runs both ways. The sharing should be either mended or removed.
