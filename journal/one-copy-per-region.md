# One copy for each region

> Area: speed. Every lane that is not quiet sends through a relay in each distant region.

**The problem.** In [the mixed design](spreading.md), an ordinary lane sent each sub-block to all 39 other validators. So the link between two regions carried it eight times,
about 50 Mbit/s at the full rate. When those links were cut to 25 Mbit/s on separate hosts, the chain fell to 1,056 payments a second and dropped 11,155 that it had accepted.

**Why we had missed the cure.** We had tried relays for every lane twice. On hosts it lost at 100 Mbit/s, but with the admission of that time. In the simulator it made `overload-regions` worse.
But that weather has four to nine validators in three or five sites, so a relay there saves nothing and only adds a hop. We now have [weathers at full size](simulated-load.md#at-full-size).

**The options,** in those weathers, with the same admission. Each cell has one figure for each seed.

| | to everyone directly | one copy for each distant region |
|---|---|---|
| `peak-shrink-regions`, links of about 25 Mbit/s: payments carried a second, of 25,000 | 9,153 | 24,930 |
| the same, about 10 Mbit/s | 2,504 | 6,545 |
| `peak-tight`, validators' links of 64 Mbit/s with 1% loss: refused | 8,553 / 7,239 | 0 / 0 |
| the same without loss: p99 from acceptance to lock, ms | 233 | 216 |
| `peak-shrink`, validators' links of about 20 Mbit/s: carried | 7,809 | 7,810 |
| the drill `19-cut-off`: p99 of the worst second, ms | 375 | 505 |
| the drill `13-slower` | 323 | 342 |

Relays win even where the links between regions are ample. The hop within a region needs no parity, and a validator's sending is spread over the beat instead of being one burst.

We did not build a third option, which is to use relays only once the links between regions are seen to be late. It would need a rule for going back, and each try would flood those links again.

**The choice** is a relay for each distant region, for every lane with over 100 payments a second. Quieter lanes still send directly, since their copies cost little.
The drills run at 25 a second for each lane, so for the two rows above we set that threshold to 1.

**What it costs.** A relay that dies silently takes an eighth of its region's sub-blocks with it, until the owners notice after 180 ms. They are then repaired, which is the 130 ms in the table.
On hosts the cost of failures [rose by much more](failures-before-0.2.md#on-separate-hosts) than the drills had shown, which have no TCP and no limits. That is not yet cured.

## Wrong guesses

- **That the first results under failure were the relays' fault.** `19-cut-off` first gave 2,080 ms. The cause was a lane that had been cut off and answered `overloaded`, because by chance it
  seemed hot. Its wallets then waited instead of going elsewhere. Hot lanes had always had that fault.
- **That a relay's distance tells whether it is slow.** A distance is the minimum of up to eight seconds, so a validator that had just become 80 ms slower stayed a relay for that long. `13-slower` gave 523 ms.
  It is now passed over as soon as its recent round trips have risen more than the others'.
- **That lateness belongs to the lane.** With a third of the owners and a third of the relays slower, over half of all lanes arrived late, which looked like full links. A relay's own extra delay is now subtracted.
