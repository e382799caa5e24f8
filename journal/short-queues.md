# Links with short queues

> Area: speed. A short queue drops instead of delaying, so repairs counted as lateness, and full links got no parity. Superseded.

*Superseded by [a congestion window](congestion-window.md), which made its rules about repairs and parity needless.*

**The problem.** [Admission by lateness](lateness.md) was built in the simulator. On 40 four-core virtual machines it held with 3% loss and on links of 100 Mbit/s, which the
design before it had not. But on links of 20 Mbit/s it finalized only 4,836 payments a second, dropped 131 accepted sends in 27 s, and gave verdicts after up to 2.1 s.

**How we knew why.** Each validator logs its load five times a second at the debug level. Two figures stood out:

- Lateness stayed at about 50 ms, below the 60 ms at which the limit holds the load, and yet each validator asked for 130 repairs a second. These links' queues hold
  only about that long. A full queue drops what it cannot hold, so the sub-blocks that arrived were never very late, and the limit kept rising.
- A validator sent 15 Mbit/s to carry 5,300 payments a second, which should take about 9. The rest was repairs and parity. The transport tries to tell drops
  from random loss, but it adds parity from a loss of 0.02%. So mistaking one drop in a thousand is enough, and parity doubles a small sub-block.

The simulator showed neither, because its queues held at least 100 ms and its senders knew the cause of every loss. That is also why we had earlier found that
counting lost sub-blocks "changed nothing". It now mistakes one drop in twenty, and the weather `shrink-short-queues` has queues of 50 ms.

**The options.**

1. Tell drops from random loss more carefully. Not built: no rule is right 999 times in 1,000.
2. Send sub-blocks without parity while links are the reason for refusals. Parity buys a shorter wait with bandwidth, which is the wrong trade when bandwidth has run out.
3. Count repairs as lateness. We multiply and do not add, so that loss on a link without a queue, which the load does not cause, changes nothing.

Each row is one run on those machines, with 60 read nodes, 25,000 purchases a second from the shipped clients, and every validator's link cut to 20 Mbit/s.
The figures leave out the moment of the change, and cover 21 s (27 s in the first row). The [reports](results/networks) are named `short-queues-*`.

| design | finalized a second | repairs a second | accepted, then dropped | slowest verdict |
|---|---|---|---|---|
| before (b5a8980) | 4,836 | about 130 | 131 | 2,080 ms |
| no parity | 5,771 | 30 to 150, swinging | 108 | 2,154 ms |
| and each 1% of repairs adds 5% to the lateness | 6,365 | about 50 | 289 | 1,825 ms |
| and it adds 12% instead | 6,062 | about 22 | 0 | 1,301 ms |

**The choice** is the last. It gives up 5% of the throughput, and drops nothing.

**What it costs.** Lanes send in bursts, so a link with a 50 ms queue starts to drop at about half of its nominal capacity, and validators now refuse from about there.
The simulator's judge goes by the nominal capacity. Of 48 seeds of `shrink-short-queues`, those with a drop or a late verdict fell from 26 to 13, but those with
a refusal "within capacity" rose from 6 to 29. A run ends at its first violation, so the second kind can hide the first. Spreading each burst over the beat would
let such links carry more. That needs an estimate of the link's rate, and adds to every wait, so we have not built it.

A dishonest validator can cause repairs, by announcing sub-blocks that it never sends. The share is capped at 20%, so that can at most multiply the lateness beyond 10 ms by 3.4.
