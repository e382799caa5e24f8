# When a lane cuts a sub-block

> Area: consensus. Lanes cut on the proposer's beat, not on a timer. Both were built.

Small sub-blocks wait less, and large ones cost fewer messages and signatures. The first design was a 20 ms timer.
But the proposer cuts on a known beat, and arriving early gains a payment nothing. So a lane can keep that beat too,
ahead by its distance from the proposer and a margin. Commit 757c055 holds the losers, behind `KESTREL_TRIAL`.

Each ran at [full size](hosts-before-0.2.md), 25,000 payments a second for 30 or 40 s. A lane with 64 payments waiting always cuts at once.

| cuts for each partial block | margin | paid p50, p99 (ms) | a validator's CPU (µs a payment) | commit |
|---|---|---|---|---|
| by a 20 ms timer | | 141, 238 | 34.1 | f5bc9b2 |
| one | 25 ms | 148, 244 | 29.8 | f5bc9b2 |
| two, evenly | 15 ms | 140, 237 and 141, 236 | 30.1 and 30.5 | f5bc9b2 |
| two, evenly | 8 ms | 140, 249 | 30.8 | f5bc9b2 |
| four, evenly | 10 ms | 135, 226 | 31.0 | f5bc9b2 |
| four, evenly, on busier hosts | 10 ms | 141, 235 | 32.3 | c1c4ac4, with the change below |
| two, on busier hosts | 35 and 10 ms | 141, 250 and 140, 235 | 30.5 and 31.1 | c1c4ac4 and a draft of it |

Keeping the beat is as fast as the timer, for 12% less processor time. One cut is 8 ms slower. Too small a margin
shows in the tail: a sub-block that misses its partial block waits 100 ms for the next.

Four cuts looked best, so I tried to get the same with two: one that carries most payments in good time, and a small
last one that is quick to check and costs little if it misses. It did not repeat the 226 ms. My guess was that the next
proposer still lets checks linger while it campaigns. Making it hurry gave 140 and 232, no clear change, and I left that out.
Then four cuts did not repeat the 226 either. By that time a second network was running on the same physical machines.

So among the last designs these runs cannot choose: they differ by less than one design does between runs.
The uneven pair stays because it sends half the messages of four cuts, which matters when forty validators share one machine.
