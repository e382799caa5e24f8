# A lane with half of the traffic

> Area: speed. Larger partial blocks, a deputy for the uplink, and why a send still costs 20 µs.

**The larger partial blocks and the deputy are removed.** Both were switched on by version 5, which 43d903e4 then released without them. Its validators vote for no more than 65,536 payments, and ban a peer that sends a message of an unknown kind,
so a busy network could not have been upgraded one node at a time. Readers still take the larger blocks. A later version of the protocol can switch both on again: the commit 41c14f0e has the code.

One firm may bring half of 300,000 payments a second. A review found a send at 27 µs against a floor of 3.5, with 2.7 of those on the loop that votes, and set targets of 12 and 0.3.
**Both are missed.** What capped such a lane outright is gone, and its uplink carries three copies where it carried seven to nine.

## Limits that capped it

| | what it did | now |
|---|---|---|
| 65,536 payments in a partial block | capped the chain at 655,360 a second, and made a missed beat slow to make up | 262,144 in version 5 |
| 524,288 pooled payments of one lane | Each stays for about 3 s, so by our arithmetic a lane could not pass 165,000 a second. | 1,048,576 |
| A path's first window of 345 KB | A lane that took over 24 MB/s waited for up to 144 ms on a path of 90 ms, in a test on a virtual clock. | room for 100 ms of all that the node receives, and no wait |

A partial block had a limit on the bytes of its details and credentials. It now has one on all its bytes: 256 for each payment that it may hold, so 16 MiB in version 4 and 64 in version 5.
The messages of peers, the relay and history follow from that. Queues that held two or four largest messages hold one or two, so a hostile neighbour's cost doubled where the message grew fourfold.
`TestAFullPartialBlockReachesEveryone` takes one of 56 MB through a vote, a read node, a subscriber and a validator that was away.
`kestrel_block` still answers with a whole block, and the Go client takes 256 MiB: about 650,000 receipts. A read node fetches the sub-blocks of at most about 400,000 payments for its callers.

**The window gained less than we guessed.** With ten simulated validators at 250,000 a second and a busy lane that moved each second, the p99 of 'paid' fell from 228 ms to 222, and in one second from 239 to 221.
In a step from 20,000 to 300,000 among fifteen it gained nothing, since the node had yet to receive that much. That step's p99 was 249 ms, with no refusal. Both had one seed, links of 10 Gbit/s and processors to spare.

## The uplink

[A busy lane](spreading.md) sends a copy to each region's relay and to two proposers: 1.3 Gbit/s at 150,000 a second. It can leave the relays' copies to a *deputy*, which is a close neighbour in turn.
These are 40 simulated validators in five regions at 8,000 a second, half in one lane, with the threshold lowered to match. Slashes separate two seeds.

| | the owner sends, times its own traffic | with a deputy | p99 of 'paid', ms | with a deputy |
|---|---|---|---|---|
| healthy | 7 / 7 | 3 / 3 | 177 / 177 | 177 / 177 |
| 13 hosts lose 55% of their time | 9 / 9 | 2 / 2 | 182 / 178 | 184 / 181 |
| 1% loss | 6 / 6 | 2 / 2 | 180 / 182 | 180 / 177 |
| a neighbour vanishes | 7 / 7 | 3 / 3 | 177 / 188 | 178 / 187 |
| 20,000 a second on links of 100 Mbit/s, one seed | | | 294 | 310 |

A hop that all regions share is a risk that a simulator may understate, and it does not help where all links are equally full. So a lane uses a deputy only from 50,000 a second.
Hardly any seed reaches that, so we once ran the first 300 with the threshold at zero. They sent 5,417 sub-blocks through deputies, and kept every promise.
A relay now serves any validator, where it served only the owner. That gives a liar little, since it could always replay its own sub-blocks. Only the owner can name a deputy.

## What a send costs

One validator of six shared processors with IFMA, at 80,000 plain payments a second from `kestrel bench`. The figures are µs a send, from profiles of 8 s. Builds alternated, on a machine so busy that a signature took nearly twice its usual time.

| | before, four runs | with the first four changes below, two runs | with all, two runs |
|---|---|---|---|
| reading, checking and admitting | 11.4 to 12.3 | 9.5 / 9.4 | 9.4 / 8.3 |
| of that, the 1% that repeat a settled purchase | 2.3 to 3.5 | 2.2 / 2.2 | 2.4 / 2.2 |
| the signature, in batches of 160 | 5.9 to 6.2 | 6.2 / 6.2 | 5.7 / 5.3 |
| placing and cutting, on the loop | 1.8 to 2.2 | 1.5 / 1.7 | 1.7 / 1.6 |
| answering | 2.8 to 3.4 | 2.6 / 3.2 | 2.6 / 2.8 |
| the scheduler | 1.2 to 1.6 | 1.4 / 1.3 | 1.0 / 1.4 |
| **all** | **23.6 to 24.6** | **21.2 / 21.8** | **20.4 / 19.4** |

1. The lane fetches a batch's nonces together, and sizes its sub-blocks for the batch. That is the loop's gain.
2. A compact send is no longer copied, and a repeat is read from the disk once and not twice. The latter is the gain in repeats.
3. A relay decodes a sub-block once and not twice, and the pool finds a mark without a search. Each had taken about 1% of a validator among 40. We have not measured that again.
4. The Go client's sends gather for 2 ms once they come thick, where they had 0.5. The node's reads fell from 1.3 µs to 0.5, for up to 1.5 ms more of waiting. The same for answers gained nothing, and was left out.
5. The open sends are in a flat table. Their map had cost 2.3 µs, nearly all in misses of the cache. This is the last column's gain, which is near the noise.

**We had guessed that whole messages would be the cure.** But the load spreads a lane over sixteen connections, and one read brought about four sends. Hashing in sixteen lanes pays only from five,
and would save about 0.4 µs. No other part of the reading is over 1 µs, so we left each send an ordinary call, with every check and limit written once.

**The lane is still on the loop,** and takes a quarter of it at 150,000 a second. Placing by the workers would need the core to take back their permission before each change of key, handover and closing of the lane,
and the simulator could not show those races. Moving only the nonces would free about 0.8 µs. Neither saves processor time, which a busy lane's validator runs out of first: at these costs it needs about six cores. We built neither.

**Packets of 1,500 bytes** made no difference that we could see. Five validators at 30,000 a second, half in one lane, took 23.3 µs a payment with that MTU on the loopback, and 22.8 with 65,536, in one run each. No real network card took part.
