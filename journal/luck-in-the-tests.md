# Taking the luck out of the tests

> Area: testing. Tests on the real clock run in a quieter stage, and the simulator's claims are put to several seeds.

CI refused three submissions of four, each for a test that had passed before. A review found six kinds of luck. [One was a bug in the product](bugs/submit-gave-up-while-validators-read-on.md).

## The real clock in the busiest stage

About 80 tests with real timeouts ran on one core each, under the race detector, beside the simulator.

| option | verdict |
|---|---|
| Move them all to the virtual clock | Done for those of the commands that need only nodes. One of them then showed [a real bug](bugs/draft-from-the-first-node-to-answer.md). Those with an index, a child process or the kernel's sockets cannot move. |
| Name them, and run the names later | A name is forgotten, and a renamed test had already run nowhere outside one package. |
| Have the fixtures refuse to run in that stage | A new test would pass under `go test`, and fail only in CI. |
| Have the fixtures end the process with a code, for which the script runs the test later | Chosen. A test cannot be lost, since the list is made by running it. |

A test that opens its own sockets must still call `realclock.Need` itself.

## Chance

`memnet.Test` began at the real time, so at any point of a slot. That point now comes from the test's name and one seed. The fuzzers took 792 s of one run, and could fail it for a bug that the change had not made.
The gate now runs their saved inputs, and `scripts/test fresh` explores. The clients' jitter and the order of goroutines still have no seed: `math/rand/v2` takes none.

## The simulator

We changed the second word of the generator's seed, which redraws every run as a change to the protocol does. No stream had passed all the short tests.

- **One test staged nothing.** It slowed a validator's execution, and the next stall set the speed back. It failed in three streams of three, and now passes in twelve of twelve.
- **Two claimed what the product keeps only mostly.** When hosts lose half of their time, 4 runs of 40 deposed a proposer or refused a payment. Behind a squeezed link, 4 of 30 refused or dropped one.
  The judge now knows these by the hardware: a stop of over 50 ms in the last half second, or a queue over half full in the last four seconds. At first it went by packets that a queue had dropped, which left two runs unexplained.
- **Excusing those alone would check less,** since the bug could grow unseen. So the old claims stay, and must hold in most seeds. A fixed count of seeds costs too much for its power, so `usually` goes on until one side leads.

| seeds that break a claim | one seed fails | `usually` fails |
|---|---|---|
| 10% | 10% | 0.0002% |
| 30% | 30% | 0.5% |
| 50% | 50% | 25% |
| 75% | 75% | 89% |

These are computed, not measured. So it is stricter about a claim that is mostly broken, and more lenient about one that is broken at times. Misses without a known cause fail in any seed, and more seeds are run.
The changed tests passed in eight streams of eight, and the two with forty validators in five of five.

**What is left.** The sweeps of thousands of seeds allow no miss, and only a few were run in another stream. One then reached a moment in 7 runs where it wanted 10, so `sweepReaching` now takes more seeds for that.
`TestLanesGetFairSharesOfTheDisks` failed there, with quiet lanes treated unfairly in 3 seeds of 20. The judge knows no cause for that, and the test is unchanged. `knownMisses` still bounds 29 rates, each with a chance of up to 1% to fail on either side.

## What a review undid

An independent review did not accept `usually` as being as strict: a vote among seeds lets the first one fail, and so misses a fault that shows in three seeds of ten. All the old tests still passed.
So the first seed must keep each claim again, with the vote on top, the regression seeds may miss nothing, and the test of braking sums its three seeds. The table above describes the vote alone.
**These tests can therefore still fail by chance after a change to the protocol.** The judge's causes then tell a known bug from a new one. The lasting cure is to mend the two bugs that they name.

The review also objected to three changes that we kept, since a starved machine had failed them with no fault in the product, or they were not deterministic:
real processes may be "not current" for five minutes and no longer ten seconds; the runbook's three networks no longer change validators after the work on disks; and the fuzzers explore only in `fresh`.
