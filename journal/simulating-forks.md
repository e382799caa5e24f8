# Simulating forks, and faults during a half-sent restart

> Area: testing. Drawn forks, faults during a half-sent restart, and what 15,000 more seeds found.

The simulator drew no fork, and its half-sent restarts met almost no fault. This says what was added, and what it found.

## What was added

- `storm-half-sent-faults`: validators crash, pause and have slow or failing disks while a late restart waits for calls. A paused validator now makes no calls in any weather.
- `internal/node/epochsync/forks_test.go` draws forks with changes of validators on both sides, and has the sides call each other. At most one may run on, it must report the fork, and a side that the setting has chosen must run.
  It has no consensus and no faults. The simulator's record follows one chain, so it cannot judge two that are equally true.

## What the seeds found

The sweeps ran while these fixes were being made, so not all on one commit.

| weather | seeds | failed | why |
|---|---|---|---|
| the drawn forks | 300 | about a quarter | [Nobody reported the fork](bugs/fork-unnoticed-if-the-shorter-side-was-removed.md). Fixed. |
| `storm-half-sent-faults` | 2,500 | 369 | [A paused holder began the restart](bugs/paused-holder-begins-a-late-restart.md). Fixed. |
| | | 1697 | A validator that had been stopped for 14 s took as long again to catch up. The simulator lost one answer without ending a connection, and the fetcher's timeout grows with the time behind. [Fixed](bugs/laggard-waits-for-an-answer-that-never-comes.md). |
| `storm-moves` | 600 | 10185 | [A distrusted disk was its own witness](bugs/distrusted-disk-is-its-own-witness.md). Fixed. |
| `storm-restarts` | 4,500 | 10830 | A validator got a new key while it received only heartbeats, and the majority then needed it. It looks like the known issue of a key that is changed during a stop. |
| | | 11368 | The simulated operators drafted no restart to remove an empty disk. Fixed in the simulator. |
| | | 21788 | The operators kept emptying two founders after a second first start. The third had been removed, and for 11 s did not hear of the later epochs. They recovered once it had, so it seems to have refilled them, as in 10517. That is [a known issue](../docs/known-issues.md#halts). |
| | | 22267 | Newcomers and a lost disk: the operators were still vouching for disks when the time was up. |
| `storm-growth` | 3,000 | 10517 | A removed founder that was prepared again kept refilling another. This weather's simpler calls never reach it. |
| `storm-founders` | 1,500 | 11030 | Newcomers and lost disks were a majority, and waited for their operators. |
| `storm-old-epochs` | 1,500 | none | |
| `storm-half-sent` | 1,000 | none | |

Only 369 and 10185 broke a rule of safety. In the others a validator or the chain had not recovered 12 s after the last fault.
