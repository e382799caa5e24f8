# The relay tree

> Area: clients. How the tree forms, repairs itself, and knows that it is stale.

The problem: thousands of read nodes need every partial block at once, validators must not feel them, and
any relay may die, pause or lie. [The documentation](../docs/architecture.md#read-nodes) says what was built. This is how it got there.

## Two choices made by argument, not by measurement

*Moving needs signed evidence.* A timeout cannot tell a dead upstream from a stalled chain, so every failover
would have shaken the whole tree. Standbys send their signed head instead, and a node leaves a connected upstream only
when someone is provably ahead. In a simulated ten-second stall, 300 read nodes make no move.

*Freshness is pushed, and echoes only translate clocks.* Asking "are you fresh?" at each hop adds a polling
period per hop, which uses up 500 ms at depth four.

## What the simulation found

`internal/protocol/tree` runs its shipping `Node` in virtual time, over a model of the server and the chain. The burst pauses
the first quarter of the read nodes, kills a validator while the chain stops for 300 ms, and wipes a sixth. With 300
nodes the first version passed: 403 to 427 ms of silence, which is the chain's own. With 4,000, where the paused quarter is the
whole top of the tree, it did not. The longest silence at an untouched node:

| version | silence |
|---|---|
| first | 3,235 ms |
| standbys keep off validators that are full | 3,234 ms |
| urgent dials mostly ignore cost, and hanging dials make way | 1,119 to 1,669 ms |
| recent referrals come first | 856 to 1,122 ms |
| referrals include random addresses; four dials a round | 770 to 823 ms |

The first guess, that paused nodes held all the validators' links, was wrong. A dump of the stragglers showed that
they knew, and dialled, only other nodes near the top. Preferring the nearest makes failures correlated.
Eight seconds after the start, the tree of 4,000 has 164 nodes at depth 1, 1,015 at 2, 1,910 at 3, 820 at 4 and 91 deeper.

It also showed nodes passing for current up to 1.1 s late, when all their neighbours were liars. Dating each head by its signed slot
(`pace.go`) cured that, until a burst of backfill flushed its memory; a burst now counts as one sample. A slow drift by
liars who surround a node still cannot be told from clock drift.

Of five bugs planted in the core, the tests at first missed two: no bound on fan-out, and no check for loops. Both now have a test.

## On real processes

One 32-core machine with other work on it, five regions, 3 million accounts, one run each.

- The stream takes 25.4 bytes a payment at 2,500/s, signed headers included, with references like `order-12345`.
  A certificate adds about 1.4 kB to a partial block with 40 validators, by its encoding.
- At 25,000/s for 40 s, a read node used 6.2 µs a payment (0.16 of a core) and at most 332 MiB, of which about 105 are
  mapped files that all nodes on a machine share. The collector has since been set to run at 30% growth; that run was not repeated.
- 10 validators and 80 read nodes at 2,500/s, with 20 paused, the proposer killed, and 13 wiped twice: the longest silence was
  304 ms, and the provisional p99 197 ms. Wiped nodes were ready within 1 s, by backfill at 16 s and by a 2 MB snapshot at 64 s.
- `scenarios/reader-burst.json` ran three times while other jobs took much of the machine. All three collapsed, with silences of 8 to 16 s,
  though with no violation. In a profile of a like run, the 300 read nodes took 13 cores, and 18% of that was hashing for state roots.
  The first run made over 6,000 forced moves, which can only add to an overload, so moves and dials are now damped; the second made 3,500.
  [A later entry](read-node-cost.md) says how that was cured.
