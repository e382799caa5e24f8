# Catching up from receipts

> Area: consensus. A validator that is far behind executes from receipts, and fetches the sub-blocks later.

## The problem

When a majority needs validators that have been away, the chain stands still until they have caught up. After 20 s at 25,000 payments a second that
took 4.7 s on separate hosts. Those 20 s are 80 MB of signed payments, and up to 19 validators want them from the same few, over connections that start cold.

## The options

| option | verdict |
|---|---|
| Let a validator vote before it has executed | Not built. A vote says that the voter has checked the partial block, and promise 10 says that a node catches up first. |
| Send a snapshot | Not built for this case. It is larger than 20 s of history at 3 million accounts, and is no nearer the head than the last checkpoint. |
| Send each partial block's receipts in place of its sub-blocks | Chosen (ab1bba7). They are about a fifth of the bytes, and read nodes already execute from them. |

The certificate covers the receipts, so nothing is taken on trust that was not before. The cost is that the validator lacks those sub-blocks until
[backfill](backfill.md) has fetched them. A majority held them when they were locked, so no promise rests on its copy.
Below 25,000 payments the sub-blocks are sent as before, so that a short absence leaves no gap.

Three smaller changes go with it. A source does not hold history back for queues while the chain stands still.
The receiver decodes receipts on the peer's goroutine, beside the loop that executes them. And a validator that has caught up with a halted chain joins the failover at once.
None of these was measured alone.

We also tried a first window of 256 KiB instead of 16 for a halted chain, to save two round trips. On a very slow link the first answer then outlasts every timeout, and the validator never catches up.

## Where the time goes

With free processors and links, as in `kestrel sim --drill majority-needs-laggards`, the gap between final blocks is 1.2 s in the median of eight seeds, and 1.4 s at worst.
That is the round trips, the tree of feeds, and the failover. The rest is moving and executing half a million payments. [Failures](failures-before-0.2.md) has the measurements on real processes.

## Asking a validator that cannot hear

On separate hosts, one-way cuts still left a gap of 2.8 s between final blocks. It began when 15 muted validators returned, a second behind, just as 15 others went deaf.
The drill `one-way-cuts` showed 1.5 s once it was given the same sides and 20,000 purchases a second. A trace showed the returning validators asking for history, and getting nothing for 850 ms.

My first guess was a herd: all ask the same nearest source, which feeds two and turns the rest away. Giving each asker its own order of sources changed nothing, so that is not kept.
The true cause was that the nearest sources were deaf. A peer counts as live until its echo is a second old, and they were asked for all of that time. A peer that has not heard us for 300 ms is now
passed over as a source, a relay and a successor. In three seeds the gap fell from 1,505, 1,503 and 1,180 ms to 767, 630 and 761.
