# Admission by delay

> Area: speed. Admission follows how late the work is, and has no model of the bottleneck. It replaced both gates.

**The problem.** [The last gate](capacity.md) measured each validator's processors and nothing else. When the network was the bottleneck it kept accepting:
on 40 virtual machines with links of 100 Mbit/s, a review saw 154,319 accepted purchases dropped, and verdicts after up to 21 s. The gate had also grown a
case and a constant for each earlier finding, and the simulator did not run it.

**The choice.** Do not model the bottleneck. Measure how late the work is, and treat the rate that is carried while it is late as the capacity.
[The documentation](../docs/architecture.md#admission) describes the result, in which links have since got [a rule of their own](lateness.md). We did not build the alternative, a third capacity figure for the network,
because a link's speed cannot be measured until it is full, and the full link may be one between two regions that neither validator owns.

## What we tried

| attempt | result |
|---|---|
| Set the limit from the present delay alone | It swung between shut and far too wide, because news of a delay is itself a delay old. In a model of the queue it carried 0.91 to 0.96 of the capacity, with delays of 500 to 640 ms. |
| Add what has been admitted since that news, as a Smith predictor does | The same model carried 1.00 of the capacity, with at most 250 ms. Kept. |
| Use the time that statuses wait as the only sign of a full link | It worked on one machine. On separate hosts the traffic shaper showed little delay on statuses while sub-blocks were hundreds of milliseconds late. The lane delay now counts too. |
| Let each validator cut the rate on its own queue | [The simulator](simulated-load.md) showed one burst causing refusals within capacity. The median of all validators' reports is used. |
| Back off from a lane's own link as from everyone's (72db9dd) | Failing seeds of 32 fell from 27 to 11 with thin uplinks, and from 8 to 0 when a lane outgrows its link. But bursts then cut healthy busy lanes: 5 of 10,000 ordinary seeds refused within capacity. The run on separate hosts at 100 Mbit/s refused 26,328, against 830 without, though it also used BBR. With twice the threshold, 20 and 5 seeds failed. Removed in 1839109. |
| Run a full link at its capacity, as a processor is | Collapse: see [full links](full-links.md). |

## What it costs

A delay that rises on all links at once, as after a change of route, looks like a queue until the minimum round trips have been measured again. We expect about
1.5 s of refusals then, but have not measured it. The package also has more constants than we had hoped for, most of them for full links.

With 40 validators on one machine and 64,000 purchases a second offered for 15 s, one run finalized 19,911 a second, dropped none, answered
no `cut_off`, and gave every verdict within 1,235 ms. That run has not been repeated on a quiet machine.
