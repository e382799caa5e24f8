# Remembering the capacity

> Area: speed. One estimator keeps a capacity apart from a brake, so that idle links after a flood are not taken for room.

**The problem.** When the links between regions shrank on separate hosts, the chain collapsed and did not recover. After a halt, lanes needed 2.6 s to get back to the full rate.
And the choice between `cut_off` and `overloaded` had grown to four timers, one for each finding. We suspected one cause behind the first two, but the simulator's small weathers showed neither.

**How we knew.** We added [weathers at full size](simulated-load.md#at-full-size). There the transcript of a shrink showed a cycle. The brake stopped the flood, the links went idle, the limit was lifted,
and 25,000 payments a second flooded them again. [The estimate for links](lateness.md) was a function of the present flow alone, and a flow of nothing says nothing.
For the same reason a halt, after which the flow is also nothing, restarted the limit from its least.

**The choice.** One estimator serves machines, links and a lane's own link. It keeps a *capacity*, which changes only on evidence, apart from a *brake*, which has no memory.
The answer is `overloaded` exactly if the load was the cause of a shortage in the last second. [The network](../docs/architecture.md#admission) has the rules.

We did not build the window of unacknowledged payments, for [the reason given before](lateness.md#options-that-we-did-not-build).
We had hoped for far fewer constants. The package has 22 named ones, against 27 before this change and 25 in the first design, and a few more figures inside its formulas.

## What else the full-size runs showed

| finding | cure |
|---|---|
| A proposer named sub-blocks that were each at some majority. But a validator votes only once it has all, so such a partial block took 660 ms to lock. | One majority must have the whole partial block. |
| A validator knew only the owner and the proposer as holders, so repairs crossed the thin links again. | On full links, statuses say which sub-blocks their sender has. With thin links between regions, the slowest verdict fell from 1.9 and 2.2 s to 1.3 and 1.4. |
| All neighbours then asked the same nearest holder. | They take turns. |
| Lateness that was seconds old kept the repairs slow, while the links were two thirds idle. | The window for repairs goes by the statuses' queue as well. |
| A validator on a thin link asked for 128 sub-blocks at once, and the answers filled a healthy validator's link. | At most two for each validator. |
| In a small weather, one seed **never finalized again**. Its followers asked over 700 times for sub-blocks that never came, probably because each was a larger burst than the queue held. | Later tries ask for the answer over TCP. |
| Validators that had fallen behind acknowledged nothing, so every lane thought that it was cut off. | They report their lag as a backlog, and the answer is `overloaded`. |

## Before and after

In the simulator, seeds 1, 2 and 3. Before is 4844d23, and after is 3b6b219, which also sends [one copy to each region](one-copy-per-region.md). A drop counts unless it was accepted within 500 ms of the shrink.

| weather | | carried a second | slowest verdict, ms | dropped |
|---|---|---|---|---|
| `peak-shrink` | before | 7,208 / 3,837 / 3,629 | 1,321 / 1,654 / 1,855 | 0 / 40 / 0 |
| | after | 7,031 / 3,892 / 3,321 | 1,061 / 1,502 / 1,840 | 0 / 0 / 0 |
| `peak-shrink-regions` | before | 9,128 / 2,203 / 1,961 | 1,075 / 1,805 / 2,190 | 0 / 1,289 / 527 |
| | after | 24,807 / 5,327 / 5,468 | 626 / 1,322 / 1,283 | 0 / 1 / 0 |
| `peak-tight` | before | 23,360 / 22,693 / 24,867 | 854 / 927 / 630 | none |
| | after | **19,891** / 24,858 / 24,896 | 746 / 687 / 676 | none |

The figure in bold is a trap that both designs have. Links may be 90 ms late until something is refused, but are then run at 60 ms. If the load needs more than that, one false alarm keeps it limited.

On a quiet 32-core machine, alternately, 40 validators were offered 56,000 payments a second for 15 s:

| | finalized a second | slowest verdict, ms | dropped | `cut_off` |
|---|---|---|---|---|
| before | 8,114 / 11,746 / 12,328 | 9,846 / 1,577 / 1,902 | 0 / 0 / 0 | 12 / 0 / 0 |
| after | 9,204 / 12,393 / 12,998 | 2,318 / 1,436 / 2,202 | 0 / 0 / 9 | none |

[Real networks](networks-before-0.2.md) has the runs on hosts. The [small weathers](simulated-load.md#where-the-promises-stand) are mixed: some are better, and one is clearly worse.

## Wrong guesses

- **That constants would decide it.** Three other settings of the brake's slope, the learning time and the growth all gave the same failures in the small weathers, within the noise.
- **That a lane's own delay should count only beyond the shared one.** Overloaded links then dropped more. The lane's own brake is what lets repairs finish.
- **That a capacity may rise whenever there is demand and no delay.** On hosts, the chain waited for validators that had fallen behind, and the capacity of the idle links grew to the whole demand meanwhile.
  It now rises only as far as it is being used (5932081). One run after that dropped nothing, but regions still fell behind.
- **That growth in proportion is enough.** A lane whose capacity had fallen to five payments a second needed over 2 s to recover.
