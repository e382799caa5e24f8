# What an upstream can make a read node do

> Area: clients. Whatever sizes a read node's work is signed or bounded, and no upstream can keep it from its seeds.

A read node verifies all that it gets, so a relay could never make it give a wrong answer. But an independent review showed that a relay could stop it from giving any.
It took the genuine head of a snapshot, changed one size, and sent zeros. The node burned a core, stayed stale beside an honest seed, logged nothing, and ignored SIGTERM.

| zeros sent | the writer was busy for (the review's figures) |
|---|---|
| 1.9, 3.9 and 7.8 MB | 1.0, 3.8 and 14.9 s |
| 1.5 GB, the most that the head could claim | a week, by estimate. Random bytes took 7.8 GiB of memory instead. |

There were two mistakes. The sizes in the head were not under the state root, although a comment said that none was taken on trust. And a bucket's hash table was built
before its digest was compared, which takes quadratic time if all entries are equal.

## The snapshot

| option | verdict |
|---|---|
| Compare the digest first | Done. It cures the freeze, but the node still buffers 1.5 GB. |
| Bound a bucket by what the chain can have settled | That bound is the 1.5 GB. A tighter one takes a minute of headers, which the head does not have. |
| **Put each bucket's count under the state root** | Chosen. It is four bytes for each of about 60 buckets, and the size is then simply true. |
| Put the sections' sizes there too | No: they depend on the encoding, so every block would have to encode its changed sections. The certified number of accounts already bounds each to under 1 MiB. |

## The same fault elsewhere

We then read every message that a read node takes, and asked what sizes its work, and who vouches for that. Each row but the last has a test that failed before the change.

| message | what a liar could do | now |
|---|---|---|
| partial block | Any neighbour, followed or not, had its receipts decoded and queued before any signature was checked. | Skipped unless wanted. The signature comes first, which costs one more check for each partial block. |
| partial block | Pad it with acts: 12 MB for 1,000 receipts was taken. | Its length is bounded by the signed count. |
| certificates | Withhold them, so that the unlocked tail grew without end while no other neighbour was in reach. | 256 partial blocks. |
| proofs of epochs | They decode into up to 28 times their size, waited in the queue, and were verified on the writer, as often as a list repeated them. | One link at a time, beside the writer, and the epochs must rise. |
| status and other small ones | Flood the writer. | A rate for each link. It slows the link and does not end it, since a paused node wakes to an honest burst. |
| echo | Claim a round trip of hours just after being asked. The node waited twice that for an answer, or for the first partial block. | The round trip at the time of asking counts, and a second at most. |
| snapshot | Any bytes at 256 KiB/s excused a standstill, even of a current node, and one snapshot could follow another. | Only a certified one, the first, for a node that is far behind. |
| history for an archive | All 128 pieces were decoded before one hash was compared: 3 MB took 33 MB, and 64 MiB were allowed. | Piece by piece. |
| history for an archive | Trickle true answers. In ten minutes the honest seed got 2 s. | Seeds share the time, not the questions. |
| answer to a question | The limit on tokens covered only `result`. A notification of 3 MB took 819 MiB of heap, and 256 MiB were allowed. | Plain HTTP, and the limit covers the whole answer. |

The last row was measured with a separate program, because its test calls the new function.

## Time

Each rule against wasting a node's time invited the next trick. In a scripted test, liars kept a node from its honest seed for the whole minute in 9 of 10 cases.
The plainest was to send nothing: the node left each liar promptly, for another that also claimed to be nearer than the honest seed.

| option | verdict |
|---|---|
| Rest a failed upstream for longer each time | New addresses are free. And under overload honest upstreams fail too, and would all be resting when needed. |
| Demand a least rate of catching up | A slow honest machine cannot meet it, and twice the chain's speed is still months for a new node. |
| **Share the time among the seeds, and all other addresses as one** | Chosen. It does not ask how the time was wasted. In those ten cases the node reached its seed after 1 to 30 s. Nothing changes until a node has been stale for 10 s. |
| End a snapshot's turn too, with turns that double | Not done. Two upstreams rarely have the same snapshot, so an honest download on a thin link would start again several times. The threat model states what that leaves. |

The price is that a node which takes over 10 s to replay history from another read node spends every other turn at a seed, if one has room. We did not measure that with hundreds of read nodes.
