# Full links

> Area: speed. Why thin links collapsed the chain, and the rules that we first added, one for each cause.

**The problem.** With [admission by delay](admission.md) in place, 40 validators on links of 6 Mbit/s still collapsed: one run of 12 s dropped 12,388 accepted purchases,
and nothing was final for 5 s at a time. Refusing was not enough, because the protocol answered lateness with more traffic.

We found the causes by logging each validator's delays, limit, repairs and bytes every 200 ms (`KESTREL_LOG_LEVEL=debug`), on one machine and on 40 virtual machines.
Most were found on real processes and not in the simulator, whose weathers for thin links were written at the same time.

| what we saw | cause | change |
|---|---|---|
| The proposer's link was full while the others had room | Followers asked it for bodies and entries, and it sent whole terms again | Ask neighbours; send names instead of ids |
| Each partial block waited for a repair | With 40 lanes and 40 validators, some lane is always late somewhere | Name only acknowledged sub-blocks |
| A validator far behind never caught up, and its wallets got no answer | It repaired sub-blocks that history would bring anyway, and history filled its link | No repairs while far behind; a window for history; a rest when it is hopeless |
| A stall every 2.5 s, and 3,068 drops in 12 s | Closed lanes report no demand, so on reopening each took the whole room | Keep the limit across a closing. The next run dropped 1,756, all but 11 of them in the second after the link shrank |
| Repairs rose from none to thousands a second at about 2,000 payments a second | A link shows little delay until it is nearly full, and then fails suddenly | Aim for 6 ms of queue instead of 17 |
| One relay served a whole group | See [spreading](spreading.md#wrong-guesses) | Judge a relay by its own sending |
| A stall exactly 30 s after the links shrank, with 2,299 drops | The memory of a full link ran out, and the estimate grew at full speed | The memory lasts while there is any queue. The next run dropped 28 |

Each figure is from one run. The last row is from separate hosts at 20 Mbit/s, and the others from one machine. [Real networks](networks-before-0.2.md) has the final runs.

## What became of it

These rules were cases added to one mechanism, and they were not enough. A sudden shrink still stalled the chain for one or two seconds, and the simulator broke promises 8 and 9
in most runs with thin links. [Measuring links by lateness](lateness.md) replaced most of them. Commit 0502bec is the last that has them all.

## The runs on hosts

These are of the design that this entry describes, on the machines of [real networks](networks-before-0.2.md). The three runs are on different commits, so they do not isolate the congestion control. Each cell gives them in this order: CUBIC at c457598, BBR at 72db9dd, and CUBIC at 1839109.

| condition on every validator | aim for the p99 of 'paid' | p99, ms | refused | accepted, then dropped | slowest verdict, ms |
|---|---|---|---|---|---|
| none | 220 | **240 / 262 / 269** | 0 / 0 / 0 | 0 / 0 / 0 | 897 / 941 / 896 |
| 0.1% loss | 240 | **251 / 272 / 254** | 0 / 0 / 0 | 0 / 0 / 0 | 999 / 911 / 899 |
| 1% loss | under 300 | 243 / 267 / 267 | 0 / 0 / 0 | 0 / 0 / 0 | 899 / 949 / 998 |
| 3% loss | | never / 279 / 284 | 21,049 / 0 / 0 | **10,399** / 0 / 0 | **1,509** / 888 / 938 |
| 100 Mbit/s | under 300 | **3,722 / never / 372** | **4,244 / 26,328 / 830** | **10,071** / 0 / **733** | **2,379** / 966 / 1,141 |
| four validators on 20 Mbit/s | 240 for the other lanes | **256 / 269 / 250** | 7,566 / 0 / 19,587 | 0 / 0 / 0 | 906 / 1,004 / 929 |
| 20 Mbit/s | | never | the excess | **19 / 49 / 17** | 1,027 / **1,519** / 1,089 |

Nothing was revoked or left unanswered. At 20 Mbit/s the aim is to finalize 5,000 a second, and the runs finalized 5,057 / 5,606 / **4,725**.
