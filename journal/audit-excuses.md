# Two rules of the audit that asked too much

> Area: testing. When the audit accepts `overloaded` and an early `expired`.

The review of e559b21 failed runs for two things that are not promised. Any `overloaded` after a fault was a finding, though promise 9 asks for
refusals beyond capacity. And `expired` was judged by the wallet's clock, though expiry goes by the chain's time, which is the majority's.
The new rules excuse only what was measured or done outside the nodes.
The excuse for clocks has since been removed, when chain time stopped following the wall clocks: see [clock-and-reboot-faults](clock-and-reboot-faults.md).

**Overload.** A fixed allowance after each halt would excuse refusals at any load, and one that waits for all that was offered to drain counts
refused sends as work. So the rule has no memory: it compares one tenth of a second with the capacity, which was 75,440 a second.
The audit's records of those runs were not kept, so these are the load's refusals, by the tenth in which they were sent:

| run | `overloaded` | not excused | with a capacity of 90,290 |
|---|---|---|---|
| A | 760,648 | 9,532 | 11,087 |
| B | 479,407 | 6,402 | 6,402 |
| C | 137,111 | 11,433 | 20,519 |

Most of what is left came as a rush ebbed. Run C's includes all 1,806 refusals of the review's finding 2, by validators that were themselves behind.

**Clocks.** An excuse that ended when the clocks were set back would demand that an expired purchase execute, since a slot never falls.
So a time that a majority showed, and the chain reached, still counts. The 3 s for which chain time then runs on do not: no majority's clocks
showed that time, and the promises do not ask for it. In run B early refusals went on for those 3 s, so the last of them would probably still fail.

**Reviewed.** The review of f90f54a agreed with both rules, and narrowed one. The old rule had also failed a slow `overloaded`, and the new one let it pass
if it had touched a rush at either end. Promise 9 says "at once", so a refusal that takes over a slot is a finding again.
