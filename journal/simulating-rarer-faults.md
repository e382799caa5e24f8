# Simulating rarer faults

> Area: testing. Six more weathers, what the judge had to learn for them, and what fresh seeds found.

**The problem.** The simulator left out several faults that the manual tells operators to handle. Its restarts added no validator, clocks were right while a network grew, and no disk was lost beside keys that ran twice.
No record was ever old, and no chain had a smallest unit. Once a key had run twice, it checked neither fences nor freshness.

**The choice.** Each became [a weather of its own](../internal/lab/sim/README.md#weathers) that changes another weather's plan. Adding the faults to the old weathers would have changed every old seed's workload.

## What the judge had to learn

| first try | what happened | kept |
|---|---|---|
| In a fork, hold a current validator to the locks of its own side. | It never fired, even with staleness taken out of the product. A side seldom gets ahead of its own members. | A current validator's lock is at most 2 s old. That finds the planted bug in seed 4, and needs no sides. |
| A restart that has lost most disks must go on unless the others restart. | 10 of 334 seeds halted, because an emptied validator crashed after the order. | It may halt if all say `disks_lost`, or if only the lost disks had its base. The test requires ten runs that go on. |
| Always demand a supermajority's reports for the export. | 11 of 31 runs with lost disks could never export. | The operators give `--few-reports`, as the manual says. |
| Such an export keeps every seal. | In 1 of 150, every signer of a seal had lost its disk or been replaced by its twin. | It owes each seal of which an honest signer has kept its disk. |
| Check fences for every seat without a twin. | | One that loses its disk and changes sides is exempt too. Its new witnesses cannot know what it did, and in 1 of 1,500 it used a mark twice. |

One false alarm was older: the judge took chain time from the markers of two removed validators. It now counts only members.
Another came with version 4, in 5 of 500 seeds of `storm-keys`. A key that goes with its sponsor and is added again has a new budget, which the check by receipts did not know. At first it then allowed either budget, which was looser than needed.
It now works out from the receipts which keys go, and so also finds a payment by one that should have gone. `TestTheJudgeKnowsWhichKeysGoWithARevokedOne` holds it to that.

## The sweeps

About 30,000 fresh seeds of 30 weathers ran between 64c66e6e and c80168d2. None lost or repeated a final payment. Besides the judge's own mistakes, these failed:

| weather | seeds | cause |
|---|---|---|
| `storm-founders` | 9200251 | New: [a second chain's payment executes in the first](bugs/known-second-chains-payment-executes.md). |
| `storm-changes`; `storm-growth-clocks` | 9100148; 1247, 1465, 2082 | New: [chain time steps back](bugs/known-clock-steps-back-after-a-cold-start.md). |
| `storm-moved-majority` | 9100516 | Known: a needed validator was cut off just after it had rejoined, and missed a change. |
| `storm-seals` | 9100209, 9300945 | Known: a newcomer that first starts after its act does not seal beside a dead validator. |
| `storm-seals` | 9300103 | New: [a witness that has restarted believes a late status](bugs/known-late-status-after-a-witness-restarts.md). |
| `storm-restart-seats`; `storm-restart-losses` | 9300960; 9300904, 9300984, 9400008 | New: [only the lost disks had the restart's base](bugs/known-restart-loses-its-base.md). |
| `storm-changes` | 9100425 | A cold start and a change of validators took all but the end of the 12 s allowed. A read node was one partial block short. |
| `hot-lane-large` | 9200032, 9200121 | Known: shoppers get under their share beside a bulk payer. |

## The kinds of seeds that were never traced

A seed tells another story after each change, so we swept their weathers again.

| then | now |
|---|---|
| `hot-lane-large` 7003 dropped a payment. | No drop in 150 seeds. |
| About ten loaded seeds carried too little or refused. | No miss in 150 seeds each of `hot-lane`, `relays`, `overload-disks`, `overload-uplink`, `lossy` and `one-crash`. They were found among 100,000, so this does not show that they are gone. |
| One of 2,000 halted with real calls and a minority left dead. | No halt in 1,500 seeds of a build that leaves a minority dead. |
| 420017: needed validators had to rejoin in a new epoch. | Still happens, as 9100516. |
| 487725 recovered just too late. | Still happens, as 9100425. |
| 498739: founders refill each other with a second chain. | Not seen in 2,900 seeds, but a test still shows it. |
