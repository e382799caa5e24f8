# From the door to the shop at 250,000 a second

> Area: speed. Only the moving of money is serial. Bodies are written once, the index is read by the page, and packets go in batches.

**The problem.** Once signatures were checked in vectors, the rest of a payment's path set the limit. A partial block was executed, hashed and encoded on one goroutine
by the proposer, then by a follower, and then decoded and executed by each read node. Each body was written three times. A payment allocated 6.8 KB, and each packet took a system call.

**The result is a miss.** On separate hosts 'paid' stays within 300 ms up to 100,000 a second, and not at 150,000. One sitting carried 240,000 a second on its beat, at about 14 µs a payment. The next fell behind at 250,000.

## What changed

Most changes were not timed alone in a whole network: the machine was shared, and its noise was larger than most of them. *Alone* marks those that were timed by themselves.
The others are stages in profiles of three validators, at 15,000 a second before and 30,000 after, between which the ledger and the door changed too.

| change | before | after | |
|---|---|---|---|
| A batch's large values go straight to a volume | 2.6 µs and 666 bytes written a payment; synced in 35 to 51 ms | 0.8 to 1.05 µs and 207 bytes; 46 to 54 ms | alone, three runs each, 10 MB a batch. A plain file takes 0.5 µs and 32 ms |
| The index of expired purchases is read by the page | 4 MB a look-up at 250,000 a second | 5.9 KB | alone, `BenchmarkRow` |
| A frame's ids and leaves are hashed in vectors, on all processors | 1.6 µs | 0.4 to 0.6 µs | |
| Work on all processors, the ledger's look-ups included | for 25,000 payments on one: execute 18.5 ms, decode 18.2, verify 13.0 | on five: 12.3, 7.7 and 8.7 | `BenchmarkWayToPaid`, one run each |
| A sub-block keeps its bytes, and is not encoded again for the disk | 1.7 to 2.4 ms for 25,000 payments | 0.8 ms | `BenchmarkWayToPaid` |
| A message's packets are written and read in one call | 3.2 µs | 1.6 µs | with larger sub-blocks |
| Locked sub-blocks are packed, and a long collection earns more garbage | 0.8 µs | 0.3 µs | measured with a larger allowance than was kept |
| All of a validator's allocations | 6.8 KB | 2.5 KB | 2.2 KB of the gain is the verifier's |
| All of a read node | 8.1 µs | 3.4 to 4.6 µs | |

These have no figure of their own: jumbo packets, sub-blocks that grow to 256 payments, events that are encoded side by side, the index's rows made beside the loop,
page faults taken side by side, and a read node that looks up only the accounts without a number (two fifths of its execution had gone there).

No format on the disk changed. A page of the index ends with its checksums in the shape of an entry, so the previous release scans the new rows, and old rows are scanned whole.
The direct write costs a second sync in a row, so batches under 256 KB keep the old way.

Three limits did not fit the rate. A gap was repaired only among a lane's last 32 sub-blocks, which a busy lane sends in under a beat. A large sub-block left the datagrams for TCP.
And the allowance for read nodes that catch up was about the chain's own rate. A partial block's 65,536 payments are 2.6 beats, and stay.

## On separate hosts

**The questions.** One 32-core machine without AVX-512 was saturated by four validators at 100,000 a second: 'paid' had a p99 of 7.8 s, 10.2 s and no end in three runs before these changes, and of 0.7 s, 7.9 s and no end after the first of them.
So what do the steps wait for on hosts with cores to spare? And then: what limits the chain once a site's shops no longer share one host?

Ten validators of eight cores with IFMA ran in five regions, with 3 million accounts and an MTU of 9,000, on virtual machines whose speed differs by up to twice. Each rate lasted 3 to 15 s.
**No history of these runs was checked:** a script cut one history short, and another check outlasted the hosts. A bursty run of the same code on one machine passed.

| p99 of 'paid', ms | 25,000 | 100,000 | 150,000 | 175,000 | 200,000 | 250,000: final a second |
|---|---|---|---|---|---|---|
| one host of read nodes a site, before packing | 214 | 310 | | 3,223 | | 157,714 |
| the same after it, with plain clients | 353 | 344 | 861 | | 7,927 | 206,169 |
| the same with bursts, and half through one lane | 217 | 289 | | | | |
| three hosts of read nodes a site | 211 | 288 | 360 | | 967 | 224,815, with a p99 of 4,694 |

Another sitting like the last lost one of its 15 loads, and so has no report. Its traces show 237,000 to 241,000 a second for seven seconds, with the first partial block of a block 18 ms late in the median and the others on time.

- **The shops' JSON was the first limit.** The load has each site subscribe to the whole chain, which is 100 MB/s at the target. One host sent 130 to 200 MB/s, and its shops fell seconds behind while the chain kept its beat.
- **Fresh memory is dear.** A page fault took 2.6 µs, and 16 µs if the virtual machine had never used the page. That is 40 ms for one partial block's 10 MB, and a rising load grows the heap all the time.
- **A collection marked for 250 ms** in every 2.7 s. The pool held three seconds of decoded payments, so it now packs them.
- **Handovers are the limit now.** The successor must execute and sync the closing partial block, and then be elected. In the last run it began 26 ms late at 200,000 a second, and 112 at 250,000.
  Its first partial block is then twice as large and meets the merge of the last block. Followers wait for their signature checks, wallets send again, and lanes refuse.
  A proposer that keeps its term while the chain is this busy, or that names its nearest peer, has not been tried.

## What failed, or was left

- **Huge pages for the heap** (5809e01b) made each step's median 10 to 15% quicker, and the benchmark's mean 30% slower: the first touch of one took 8 ms. They may pay on hosts whose memory is all backed.
- **Sub-blocks that name the payee by number** would be a fifth smaller. But reading one, or even checking its owner's signature before relaying it, would need a current ledger. Not built.
- **A frame with the lengths of its runs** could be parsed side by side. That is about 4 of the 8 ms that 25,000 receipts take to decode, and needs a second format. Not built.
- **`sendmmsg`** would join the statuses to all peers, but each peer is written to through a socket of its own. Not built.
- A `Payment` and a `Receipt` still hold pointers, and take over 300 and about 190 bytes.
