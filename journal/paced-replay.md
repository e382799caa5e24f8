# A paced replay of one validator

> Area: testing. One validator's stages under the recorded sub-blocks of 40 lanes, at their pace.

**Problem.** Rates above 200,000 a second could be tried only on 40 hosts. An earlier replay timed a validator's stages one after another, so it could not show them competing for processors, or for the lock on execution.

**Options.** A real validator among 39 recorded peers would be the true test. But votes, heartbeats and acknowledgements answer what the validator has just said, so they cannot be played from a recording: it needs 39 live peers that skip the checks and the execution.
That was not built. `BenchmarkReplay` records only what does not depend on the validator, which is the lanes' sub-blocks, and drives the real stages with a loop of its own. Locks follow three partial blocks behind, and never pass the last sync.

One run each, on four cores of a crowded Ice Lake, with 500,000 accounts, for 6 s. Waits are p50 / p99 in ms from a sub-block's arrival.

| a second | checked | executed | synced | µs a payment | loop busy |
|---|---|---|---|---|---|
| 200,000 plain | 9 / 34 | 88 / 166 | 99 / 174 | 7.6 | 30% |
| 400,000 plain | 58 / 136 | 174 / 351 | 204 / 411 | 7.4 | 77% |
| 100,000 retail | 7 / 22 | 80 / 133 | 85 / 139 | 13.2 | 23% |

A validator on hosts took 12 µs for a plain payment and 21 for a retail one, so the replay sees about three fifths of its work.
