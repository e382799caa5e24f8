# Making the tests take less time

> Area: testing. Running the tests side by side without starving those on the real clock.

`scripts/test` took 1,566 s on a shared machine with 32 cores, one step after another. An independent review found where the time went:
617 s in the simulator, mostly for planted bugs, 298 s under the race detector, 223 s in the SDK and 185 s in the fuzzers.
The aims were ten minutes for everything and three for a quick tier, with no test dropped or made weaker.

## Stages, and not priorities

A node takes 300 ms of silence for a failure, so a test of real processes fails if the simulator starves it. Starting every step at once, with the
simulator at a low priority, would be the fastest. We did not try it, because a priority does nothing for a container's quota, a busy host under a
virtual machine, or a disk that the compiler is writing to. So there are three stages: steps that only compute, then the tests within one process, and then
the tests that start networks. The first also compiles what the others need. The price is idle cores in the last two.

Set-ups run before all of them, one at a time, because `npm ci` deletes folders that `gofmt` and `go list` walk, and two runs of `apt-get` cannot share its lock.
Go's cache of test results is now off, since it does not know of the programs that a test builds and runs.

## Less work for the same check

| what | before | now |
|---|---|---|
| building a planted bug in `chain`, in processor seconds | 75 | 30 |
| building one in `consensus` | 27 | 11 |
| building one again, from the cache | 8 | 2 to 3 |
| a hunt's first batch | a seed for each core | one seed |
| linking the fuzzers | once for each of 44 targets, and every package to list them | once for each of 21 packages |

A bug is now built into a program that holds only the simulator, without the debugger's tables. Leaving out only the tables gave 71 and 22 s for the first two rows.
One bug is still built into all of `kestrel`, to show that `kestrel sim` reports it. The hunts, the consensus tests and the SDK's files run side by side.

## A process for each test

By 248c536e the run had grown to 2,053 s. The validator's tests took 744 s of that, on the one core to which a crash in the race detector confines tests on a virtual clock.

| change | before | after |
|---|---|---|
| Each test on a virtual clock gets its own process, 32 at a time. | over 900 s | 147 and 166 s |
| The hunts for planted bugs move to `scripts/test mutants`. The default run still checks that each applies. | 3,440 processor seconds | none |
| The scripts that were expected to fail leave the run, which passed whatever they did. | 4 minutes or more | none |
| The consensus tests, which have no goroutines, lose the race detector. | over four times as long | about 80 s, beside other steps |
| The simulations run side by side, so that none waits for another's slowest seed. | 313 s | 243 s |
| The slowest fuzzer starts first. | 269 s | 210 s |

Other work shared the machine in these runs. The tests of real processes use a quarter of 32 cores for their 240 s, so overlapping them with the last stage would save about 150 s.
We did not: they were given a stage of their own because a fault once missed its moment beside those steps.

## Measured on 32 cores

At 4e16650, with warm caches, both aims were met:

| run | passed | s |
|---|---|---|
| everything, from a fresh clone | 3 in a row | 402, 379 and 386 |
| quick | 20 of 20 | 126 to 138 on a quiet machine, and 121 to 135 on a busy one |

## Measured on two cores

On two cores the script runs one step at a time, and the end-to-end tests start one network at a time. That was enough: no failure came from the lack of cores, and the scheduling did not change.
The runs were pinned with `taskset` to two cores of a machine that others kept busy, and which they could use too.

`scripts/test quick` passed from a fresh clone in 689 s at 010fa04, and in 739 s at c8e8239. At 63fbf7c every step of the full run passed once, in 3,817 s together.
To save time the steps were shared among three runs, each on its own pair of cores. **No single full run on two cores has been seen to its end.**

| step | s | step | s |
|---|---|---|---|
| `endtoend` | 1,165 | `race` | 181 |
| `plants` | 719 | `pure` | 175 |
| `simulate` | 370 | `bubbles` | 146 |
| `fuzz` | 304 | `index` | 102 |
| `sdk` | 214 | the other eleven | 441 |

Two full runs were begun before that, and stopped once a step was known to fail. Each cause would have failed on any machine, and none shows in the quick tier:

- **`endtoend`.** A new rule for restarts refused the runbook's own example.
- **`reproducible`.** The second build's copy of the source lacked two folders that the simulator had begun to embed.
- **`plants`.** Changes to the simulator hid three planted bugs. Two are found again since 2134624. The third lets a validator finish rejoining although the next epoch may have begun.
  At 010fa04 only one of 1,400 seeds that we ran showed it (1195), so each change of the traces was a new throw of the dice, and now none of the hunt's 3,000 did.
  More seeds would only have put off the next miss. We first guessed that it needs an old disk, but a storm that gave one at the end of every epoch showed it in 0 of 600 seeds.
  The transcript of seed 1195 had the cause: a lone validator gets a new key, accepts a payment in the new epoch, and stops before its disk knows of that epoch.
  The weather `storm-epoch-ends` stages that. It shows the bug in 34 of 600 seeds, and 3,000 pass without the bug.

## Earlier measurements

These are single runs, on 32 cores unless the row says otherwise. Only the last passed, so the others show only the time.

| run | s | failed |
|---|---|---|
| everything, a busy machine, an early version | 642 | a data race in a test of the command line, and the new program's folder |
| everything, a fresh machine with empty caches | 802 | `plants`, `simulate`, `race`, `sdk` |
| everything, that machine with warm caches | 539 | the same |
| quick, that machine | 144 | `short`, `race` |
| quick, eight cores of a shared machine, six runs | 264, then 172 to 192 | the same |
| quick, two cores of a shared machine | 1,028 | the same |
| quick, sixteen cores of a shared machine, a later commit | 166 | nothing |

All but the first and the last ran a commit at which one planted bug no longer applied, a test of `peer` always failed, and the `sdk` step failed even alone.
All three pass at the later commit. That does not explain one failure of the validator's tests in the run of 144 s.
The warm run spent 27 s on set-ups, and 201, 78 and 233 s on the stages. The steps for the release were added afterwards.
The last stage waits for the end-to-end tests (228 s) and the audit (222 s), so they are the next to shorten.

## An attempt at twelve minutes

At 01de7036 the run took 25 to 32 minutes. Each step now reports its processor time, and the run ends with a table of the steps. **Twelve minutes were missed.**
At 6c13f76e, from a fresh clone with the libraries in Go's cache, the first stage needed over 14,000 processor seconds, which alone are seven and a half minutes of 32 cores:

| step | processor seconds | step | processor seconds |
|---|---|---|---|
| `bubbles` | 5,735 | `race` | 775 |
| `simulate` | 3,532 | `model`, `lint`, `compile` | about 460 each |
| `fuzz` | 1,721 | the other six | 846 |

That run took 1,056 s, while other work used about a third of the cores.

| change | result |
|---|---|
| The tests on a virtual clock join the computing, whose other steps get a lower priority. | One stage fewer |
| The race detector is left out of the curves' library. | With the next row, three tests fell from 31, 17 and 31 s to 17, 3 and 21 |
| It is left out of SQLite and the compression too. | **Failed:** false races all over, in the caches of the JSON library and of `reflect`. These libraries import `sync`, so the linker probably gave everyone their uninstrumented copy of `sync.Map`. SQLite is now spared only the checks of pointers, which were a third of one test's time |
| The slow packages' tests get a process each, and the longest start first. | One sweep of damage still took 654 s, and ended the stage four minutes after all else. Each age of folder is now a test of its own |
| All networks of processes run in one stage. | 262 s, but **failed:** with the machine 91% busy, a validator in `TestEachKindOfFault` took its own slowness for a thin link, backed off, and refused 16 sends. The end-to-end tests have their stage again |

What is left to try: Pebble saves a stack for every iterator under the race detector, which was 40% of one archive's test. Most of `fuzz` is probably the building of the fuzzers.
