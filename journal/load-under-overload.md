# A load generator that does not feed the overload

> Area: testing. A load generator that does not feed the overload.

The first generator was right at 25,000 purchases a second and useless beyond the chain's capacity.
Offered 200,000/s for 8 s on a busy machine, it ended with 611,327 of 1.6 million purchases unanswered,
36 s after the last send. That looked like the chain's collapse. Much of it was the generator's own doing.

To see it cheaply I put four validators, two read nodes and the generator on eight cores, and offered
80,000/s for 5 s (`taskset -c 16-23 kestrel bench --validators 4 --readers 2 --accounts 100000 --rate 80000
--duration 5s --seed 2964143901`). Other work shared those cores, so only large differences below mean anything.

**Hedging.** A wallet that had no answer after 300 ms signed its purchase for another lane, up to three
times. Under overload every answer is that late, so the load multiplies just when it must not. My first
guess was that this was the whole cause. Now a wallet moves only if its validator has answered *nobody*
for 300 ms, which is true of a paused one and not of a slow one. That alone did not cure it: 16 s after
the last send, 46,214 of 400,000 purchases were still open.

**Questions.** Long after the last send, every node was still using a whole core. A goroutine dump showed
3,850 calls of `kestrel_payment` in flight. The generator allowed 4,096, but it gave up on each after
500 ms and asked again, while the node still had the old one queued. The limit bounded what the generator
remembered, not what the node had to do, and the receipts that would have settled those purchases waited
behind the questions. Now a question counts until it is answered, and each node has at most 128.

With both changes, the same command left nothing unanswered in four runs of four. The slowest verdict took
3.0, 3.4, 3.4 and 9.0 s, the last while the machine's load average was 260.

Two of those four runs also held every question back for 5 s while no read node had a current stream.
That halved the questions (7,385 and 10,728 against 16,717 and 21,705) but not the waits, and it would
have added 5 s to every verdict in a scenario that kills all the read nodes. I took it out.
