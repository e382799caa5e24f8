# One simulated run that has everything

> Area: testing. The benchmark's scenario files in the simulator, with load, limits, failures and clients together, and how near that comes to hosts.

**The problem.** The simulator passed a change that took "13 validators become 80 ms slower" from half a second to five on hosts. Its drill for that event gave 322 ms.
An independent review found why. Drills had failures and retrying clients, but 1,000 purchases a second, free processors and no packets. The loaded weathers had limits, but no failures and no clients that retry.
The fault needed all of them: a TCP window that is too small for the longer way, admission that takes the lateness for a full network, and clients that then sleep.
The simulator also ran shared checks, which validators do not, and had its own copies of the door, the choice of transport and the client's rules. The copy of the transport had drifted.

The review's trial added a rate to the drills. It gave 4,971 / 5,139 / 5,295 ms once the change from TCP to datagrams was made half a second late, and 325 to 579 while that change was instant.
It also argued against `testing/synctest` for this purpose: computing takes no time there, and connections have no congestion window. We built on both findings.

## What we chose

**Scenario files, and not more drills.** A drill was Go code that only the simulator could run. The benchmark's files already name every fault, and the same file can now run in the simulator, on one machine and on hosts.
The drills and the five `peak-*` weathers became the twenty files in `scenarios/peak`. The small weathers stay, because a hundred seeds of one are cheap, and give a rate.

**Share the rules, and model only the physics.** These options were weighed on paper.

| rule | options | choice |
|---|---|---|
| the door | keep the copy and test both alike; or one type | `admission.Door`, which both drive. The simulator's traces were equal before and after, in 15 seeds. |
| TCP or UDP, and parity | a fixed lag, as in the trial; the whole `datagram` package, with ciphers and goroutines; or its arithmetic alone | `datagram.Meter` holds the round trip, the loss and the parity, and is given the time. The lag now comes from the shipped average, and three guessed constants about loss went. |
| a wallet's review of its send | the simulator's copy took 1.5 s for a drop, and sent again at once after a revocation | `retry.Course.Review`, which the load uses too. Two of the recorded cases' known differences went. |
| read nodes | a constant 10 ms, as before; twenty more real replicas; or the shipped tree over modelled streams | The tree. Its races and its staleness decide what shops see in a failure, and the executing does not. |

## What went wrong

**Every round trip read as zero, and the first figures looked right.** The meters' clock counts from Go's zero time, and we gave it the year 2027. That difference does not fit in a `Duration`, so the clock stood still, and every sub-block went by TCP.
The calm run gave a p99 of 192 ms all the same. Only 3% loss showed it: 550 ms, against 241 on hosts. We first blamed the read nodes' stream, which then had no parity (502 without its loss), and next TCP's timeouts inside a region (576 with no loss there).
So the trouble was between regions, where parity should have hidden the loss. With the clock mended the p99 is 236, and a test now holds the choice of transport. The lesson is to compare with every figure that hosts have given, and not just the one of interest.

**TCP recovered too well.** Our model stayed in slow start until its first loss, so after the round trip grew from 2 to 82 ms it doubled its window in each one. Linux leaves slow start when the round trip grows (HyStart), and then adds about 5%.
This is the worst second of `13-slower`, in ms, seed by seed. The *old* clients are those of the runs on hosts that gave five seconds: they stay with a node for three refusals, and send again as soon as it is stale.

| model | old clients | today's clients |
|---|---|---|
| clock broken, no HyStart | 4,659 / 805 / 389 / 334 | 637 / 413 / 393 |
| clock broken, HyStart and tail loss probes | 5,164 / 2,278 / 2,495 / 1,007 | 2,612 / 1,011 / 887 |
| **as it is now** | **4,798 / 2,264 / 1,806** | **1,267 / 532 / 371** |
| hosts | 5,292 / 2,870 / 472 | 948 / 478 |

So the simulator shows the regression that it had passed, and agrees with the hosts that today's clients turn those seconds into about one. The lanes still refuse thousands of payments without need.
We did not run the mended clock without HyStart.

**Two planted bugs went unseen for a while.** "Lost sub-blocks that are never asked for" was hidden by the broken clock, since TCP loses nothing. "Lanes that are all cut by the same share" had been found only while checks were shared.
When every validator checks everything, a hot lane's own queue of checks stops a flood before the fair shares bind. The new weather `hot-lane-disks` has another bottleneck, and finds that bug. Without the bug, 6 of its first 60 seeds carry a little under 80% of the capacity.
Seven plants in shared checks and previews were removed. The weathers with forgers remain, but lost all their plants with those.

## What is not explained

[The table](simulator-beside-hosts.md#the-two-side-by-side) sets seven events beside the hosts. No constant was fitted to those runs, which came after the model.
The simulator is too hopeful by more than half in three, and these were our suspects. [A later entry](simulator-beside-hosts.md) tests them.

- **A killed proposer** costs a silence of 140 to 187 ms here, and 237 to 267 on hosts. Here its connections close at once. A real process may first have to give back its memory.
- **A region that vanishes** gives similar silences (233 to 468, against 300 and 354), but shorter waits. The load's wallets on hosts must sign each new send, and look at their purchases less often.
- **With 19 cut off,** read nodes are silent for 416 to 466 ms here, and for 1,301 and 1,663 on hosts. Here a refusal, a handshake and a move in the tree cost no processor time.

**The cost.** A run takes 30 to 130 processor-seconds, and four minutes for `majority-needs-laggards`. In a calm run about a third of that is the idle time before the load, which begins anywhere in the rotation so that each seed meets other proposers.
Most of the memory is the forty ledgers' tables of recent purchases.
