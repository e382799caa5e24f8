# Stalls, and a check of many faults

> Area: testing. The fault `stall`, and an index of faults for the check.

**Problem.** On shared hosts the median one lost 12 to 14% of its time, and the worst over half. No scenario could say that. `uneven` slowed only validators, all of them, and for the whole run.
Written as 3,000 short pauses, it excused everything near them, and the check of 1.2 million purchases ran for over ten minutes.

**`stall`** is one fault with a share. On real processes it shares its loop of stops with `uneven`, which keeps its own rhythm so that earlier runs stay comparable.
In the simulator it stops the node as a pause does, and also slows its processors by the share, because a simulated check that has begun does not notice a pause. Teaching it that would have changed the story of every seed with a pause.
The check discards a stall as it does a wrong clock.

**The check** went through all faults for every answer with a verdict, and every late one. For a refusal or a drop it went through them all again for each fault, to ask whether a majority was ready.
Now it has interval trees: one for each node, and a few by kind. Buckets of a second were the other option, but a fault in a hand-written file may span years. Joining faults that overlap would have changed which moments count as up.

`BenchmarkExcuses` asks all that the check asks about one refusal with a late verdict, in a run of a minute:

| faults | 3 | 300 | 3,000 | 30,000 |
|---|---|---|---|---|
| µs before | 0.9 | 55 | 556 | |
| µs now | 0.8 | 3.2 | 10 | 103 |

A whole check of 120,000 purchases with 25,000 refusals took 2.0 s of processor time with 3 faults, and 4.6 s with 3,000. Now it takes 2.2 and 2.3.
The first guess was that verdicts were the cost, but a history without refusals was hardly slower with 3,000 faults, even before. The run of ten minutes was not repeated.

A payment that went well costs a search of one tree. One that was harmed still tries the faults within seconds of it until one reaches it, so that cost follows their density, and not their number.
