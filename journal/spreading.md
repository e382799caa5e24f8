# Spreading sub-blocks

> Area: speed. Quiet lanes send directly, and busy ones through relays. Three designs were run on separate hosts.

**The problem.** [Each owner sent its sub-blocks to all 39 others](bodies-by-owner.md) over TCP. A lane with a quarter of 25,000 payments a second then needs about
200 Mbit/s, and with 1% loss TCP's window on a long path is too small for it. A review saw 78,975 accepted purchases dropped at 1% loss.

## The designs

All three find groups of neighbours from measured round trips, and repair a loss from a neighbour. They are in commit 4d24555,
where the variables `KESTREL_TRIAL_SPREAD` and `KESTREL_TRIAL_TRANSPORT` choose between them.

- **Always relay.** Every lane sends one copy to each group, by datagram with parity.
- **Mixed.** The same for busy lanes, but quiet lanes send to everyone directly.
- **Twice, over TCP.** Every lane sends to two relays in each group, so that one stalled connection holds nobody up. It needs no UDP.

Each ran once on 40 four-core virtual machines in five regions, with 1,500-byte packets, CUBIC, 60 read nodes and 25,000 payments a second.
The figures are the p99 of 'paid' in milliseconds, over 12 to 23 s.

| | no loss | 1% loss | 100 Mbit/s |
|---|---|---|---|
| always relay | 222 | 250 | 465, and 234 dropped |
| **mixed** | 224 | 239 | 284 |
| twice, over TCP | 219 | 896, and 418 dropped | never: 72,075 refused, 1,618 dropped |

**We kept the mixed design,** until [thin links between regions](one-copy-per-region.md) changed our minds. Sending twice doubles what everyone receives, and both copies often stall under loss. Always relaying puts a second hop, and a second
chance of loss, in the way of lanes that could afford to avoid it.

The busiest owner still sent 85 Mbit/s in those runs. It was relaying for others, and its groups were smaller than they had to be. With both changed it sent 58, and
the p99 at 100 Mbit/s fell to 257.

We did not build erasure coding across relays. It would also bound the owner's sending, but every sub-block would then wait for pieces from several regions, and
a typical sub-block fits in one or two packets.

## Wrong guesses

- **That datagrams alone would cure loss.** With the old protocol they made it [worse](datagrams.md): 449 ms against 274. Nothing repeated a lost append, and a lost
  sub-block was noticed only when a partial block named it. The gain came with repairs and repeats.
- **That a follower may ask the proposer for what it lacks.** One lost relay makes eight validators ask at once, and the proposer's link is the one that can least afford it.
- **That a peer to which our lane comes late is a bad relay.** On full links it is late because its *relay* is overloaded. Ruling it out left one relay in a group, which
  then fell further behind while the rest repaired half of everything. On full links a peer is now judged by its own sending.

## What 100,000 seeds found

The first two sweeps after these changes each had a few failing seeds. Two were [about chain time](chain-time.md). The others are in this table, and [each now has a test of its own](recorded-cases.md#seeds-that-guarded-nothing).

| seed | failure | cause |
|---|---|---|
| 35988, 46020 | a healthy proposer was deposed | A follower waited 200 ms for earlier entries that it was too far behind to ask for. We first blamed a repair from a restarted neighbour, wrongly. |
| 71992 | two candidates in one round | A candidate's fitness changed while its statuses still carried the round's opening term. |
| 21576 | no proposer for 12 s | With round trips of 200 ms, the runner-up gave up waiting just before the best candidate's status came, in every round. |
| 62312 | a drop under overload | The path from one owner to the proposer had a queue of 300 ms. The first fix passed only by luck of timing. The proposer now goes by its peers' acknowledgements too, and asks at once. |
| 93052 | no payment got through | The simulator's wallets took their time from a validator that was down during a cold start. An independent review found our first correction of that less strict, and gave the present one. |

The third sweep, at b45a273, passed 99,999 of its 100,000 seeds. **Seed 9536 still fails:** a busy lane's sub-blocks become 300 ms late
while the chain has room, and its own limit refuses payments. We have not found what delays them.
