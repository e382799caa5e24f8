# Full links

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

Each figure is from one run. The last row is from separate hosts at 20 Mbit/s, and the others from one machine. [Real networks](../docs/real-networks.md) has the final runs.

## Still open

- **A sudden shrink stalls the chain for one or two seconds.** What was accepted before anyone could know has to drain, and the partial blocks that name it wait for it.
  Verdicts then take longer than 1.5 s.
- **A busy lane's own wallets can fill its link.** At 20 Mbit/s, the requests for a lane with 6,000 payments a second do not fit, whatever the validator answers. They wait
  in the sender's connection until they expire. Only a smaller request, or wallets that leave a slow lane by themselves, can cure that.
- **[The simulator](simulated-load.md) still breaks promises 8 and 9** in most seeds with thin links. These rules are cases added to one mechanism, which
  suggests a different design: a lane could give its acceptance only once a majority has acknowledged the sub-block. Nothing accepted could then be lost in a
  queue, at the price of a round trip before the wallet's answer, though not before 'paid'.
  A sub-block that is signed but late could not be refused until its last slot has passed, so some refusals would take a second.
