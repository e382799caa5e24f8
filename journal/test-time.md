# Making the tests take less time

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

## Measured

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
