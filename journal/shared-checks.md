# Who checks the payers' signatures

**The design that won is not in use yet.** It is commit cfd5e35, with its tests, documents and benchmark, and the next commit reverts it. So every validator still checks
every signature. This entry describes it as it was built, and [lists what remains](#before-it-is-switched-on).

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
All these runs were made before the rule for overload that is described below.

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

## How it is tested

`kestrel sim --weather storm-forgers` makes fewer than a third of the validators accept forged payments and call every signature good, among all the usual faults. They run the shipped core, so they
propose, attest and vote for each other. The run fails if a forgery is locked, if an honest validator shows one while only one lies, or if the chain does not recover.
Four planted bugs must each be found. These forgers attest only their own share; the package's tests have thirteen attest everything. The storm does not change the validators.

## Before it is switched on

1. Trace seed 14 of the weather `lossy`, in which a validator answered `cut_off` within capacity. It failed on the last run of the simulator's tests, which were otherwise clean, as was a sweep of 5,000 seeds.
   That run was on a33821f plus this change, before the latest changes to admission. About one seed in a hundred of that weather fails without this change too, but later locks may make it likelier.
2. Measure it again with the rule for overload, which came after the runs above.
3. Run it on separate hosts, with the table of failures at peak, and through the independent check of faults. The later locks take 35 to 50 ms from every limit on freshness.
4. Have the forgers' storm change the validators too, and have the two consensus tests that the commit adapts reviewed.

## What is left of the cost of a payment

- The aim of 18 µs for a validator at 25,000 a second has not been measured on separate hosts, and these figures suggest that it is still missed. The next largest parts are the state root,
  at about 3 µs, and the messages that go from everyone to everyone.
- Admission has had no fixed ceiling of 163,840 a second since 39c3f89. The next is the protocol's: a partial block holds 32,768 payments, which is 327,680 a second. Doubling it needs a new key for the
  stored runs of receipts, and twice the largest message between validators (16 MiB) and to a read node (8 MiB). Beyond 65,536 a receipt's index needs more than 16 bits, which changes the state root.
  We left it, because no run has come near it.
- Execution still silences a validator's loop, so the weathers `overload-execution` and `overload-execution-slack` still fail: 32 and 3 seeds of 32, against 32 and 2 just before this change.
