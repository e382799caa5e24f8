# Failures that looked like overload

> Area: speed. Muted, slowed and returning validators made lanes say `overloaded`.

## The problem

With the failover mended, the chain was silent for under a second in every scenario, but some purchases still waited for many seconds. In `flapping-cuts` the p99 reached 10 s,
and 128 purchases were lost. We had the drills tell the story of each slow purchase, and nearly all read like this one:

    paid after 2.22s. 0 ms: sent to v8; 73 ms: refused as overloaded; 776 ms: sent to v8; 801 ms: refused as overloaded; 2068 ms: sent to v8; 2094 ms: accepted

The client did as it was told: `overloaded` means that no other lane is better, so wait. But the chain was nearly idle, and v8 was muted.
[Admission by lateness](lateness.md) took three kinds of failure for a lack of room.

| failure | what admission saw | the change |
|---|---|---|
| A lane is muted, or has just returned | A hot lane, or a third of all lanes full | A lane that is late although it carries less than the average, while most are well, says `cut_off`. It does not report itself full. |
| 13 validators are 80 ms slower | Over a quarter of the lanes late, so a full link at every validator | The median lane must be late too. |
| The majority needs validators that were away | The 21st best validator lacks our sub-blocks | Such validators have no say about the links. |

## What did not work

The first rule at first asked only that the lane's limit be below the average demand. On equally thin links half of the lanes are below average at any moment,
and all 100 seeds of `overload-links` failed, most by sending wallets to lanes that were no better. Asking that the others be well *now* left 9, and 3 in other weathers, because an overload
swings and looks well between two swings. They must now have been well for a second. That leaves 4, where there were 7 before any of this.

We also weighed letting a client try one other lane after its first `overloaded`, paid from its budget of hedges. That would not help when all lanes refuse, and under
a real overload it lets a busy lane's wallets take the quiet lanes' room. It was not built.

## Slower in one direction

A lane cuts ahead of the proposer's beat by its distance, which was taken as half the round trip. When only what a validator sends takes 80 ms longer, that is 40 ms too little,
and its sub-blocks miss their partial block. The echo of a heartbeat tells when it arrived by the proposer's own chain time, which is exactly the lead that is needed, whatever the clocks' error.

These are drills of eight seeds each. The figures are the p99 of 'paid' in ms, as median and worst.

| `13-slower` | worst second | last second |
|---|---|---|
| before | 372, 452 | 321, 333 |
| lanes lead by the way there | 440, 446 | 258, 280 |
| and admission as above | 328, 451 | 268, 274 |
| and a successor whose heartbeats are late is passed over | 318, 330 | 266, 273 |

The worst seeds had been those in which a slowed proposer handed over to a slowed successor. In `one-way-cuts` the changes to admission took the worst second from 2,530 and 5,104 to 1,012 and 1,169.
