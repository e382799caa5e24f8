# Coming back

> Area: consensus. When a node that was away may call itself current, and how fast it gets there.

[An independent review](earlier-audits.md) on 40 virtual machines found two things about nodes that return from an outage.

## Current too soon

A split of 20 and 20 let only one side see the votes that made a block final. When it healed 10 s later, the other side got a new partial block
40 ms before it got a new certificate. For those 40 ms its nodes called themselves current, and gave final balances that were 10 s old.

Freshness had been judged by the head alone, on validators, on read nodes and in the simulator's check. Now the lock must be recent too (8575027).
With that rule added the simulator finds the old behaviour at seed 54. The review of the fix found that a relay could then keep a read node stale for ever by passing on
partial blocks without certificates, so such an upstream is now left after a second.

I first let a lock be 1.5 s old, to leave room for a backlog. The next review then caught a validator, amid failing links, giving balances 1.2 s old as current.
Its limit is a second, and a node under such a backlog does better to say that it is stale. So it is now 900 ms, and 800 on a read node.

## Catching up too slowly

After 20 s away at 25,000 payments a second, validators took 10 to 16 s to accept payments again. I first suspected the limit on what a peer may be served,
which is 30 times the chain's rate. The time went on waiting: for each megabyte's round trip before asking for the next, and for 350 ms of every second, in case Raft would bring the rest.
Now the next request leaves before the last answer is executed, answers grow to 4 MiB on a quick link, and a validator that was far behind does not pause for Raft.

| | before | after (8575027) |
|---|---|---|
| 4 of 10 cut off for 12 s, on one machine | 3.2 s | 1.9 and 1.8 s |
| 19 of 40 cut off for 20 s, on separate hosts, in the review's runs | 10 to 16 s | 4 to 7 s |

In a run of our own two slow hosts still took 9 and 11 s. And when 17 validators needed 12 s of history from just two, the chain, which needed them all, stood still for 7.1 s, no
less than before. The two sources are the likely limit. The next section takes that up.

A restart also replays up to 60 blocks. Reading and hashing them now goes on side by side. After a power loss seven validators opened their disks in 0.6 to 1.7 s;
40 had earlier taken 1 to 7 s, and one 11 s. Those are different machines, so it is no strict comparison.

## Many from few

This time I logged every request, answer and gate on 40 four-core virtual machines at 25,000 payments a second, beside a plain UDP pinger that showed when the network
itself was back. The test: cut off 19 for 12 s, then at once the other 19, so that 17 to 19 validators need 48 MB each from two. Each figure is one such cut, on one set of machines.

| design | time without a lock | a return after 15 s away, median and slowest |
|---|---|---|
| ask the nearest, one answer at a time (8575027; other machines, between final blocks) | 7.1 s | |
| ask again who is nearest each time (280feee), and relink sooner | 3.6 s | 4.6 and 6.2 s |
| also turn away all but two askers (83015f5) | 3.8 s | 4.7 and 5.8 s |
| a feed, as first written | 3.2 and 3.4 s | 2.5 and 3.6 s |
| with two slips mended | 2.9 and 3.1 s | 2.5 and 3.5 s |
| and no waiting for Raft when far behind (1dad879) | 2.4 and 3.0 s | |

**I had guessed that executing was the limit. It took 0.5 s of the 3.6.** The rest was waiting. A validator moved to whichever peer was a megabyte ahead, and each
move cost a small answer over a cold connection. Turning askers away made a tree, but they hopped about in it just the same, so by itself it gained nothing.
What worked was to stay with one source, and to have it send without being asked.

The two slips: the first answers were sent before the bulk link was up, and only the last was kept for it; and the feed stopped four partial blocks short, which were then fetched from afar.

What is left is about 0.3 s to relink, 1.5 to 2 s for the history to pass down three levels of four-core machines that each execute it and serve three more, and 0.2 to 0.6 s to elect and lock.
It grows with the absence. Only voting before catching up would avoid it, and the tenth promise forbids that.

### Slow links and hogs

A review found five ways in which a validator never caught up. Each is now a test in `feed_test.go`.

| what happened | the cure |
|---|---|
| On a link of 3 Mbit/s no answer came within the second, and each source that was left had sent a window that delayed the next. | Patience grows with the time spent behind. A source opens its window only to prompt acknowledgements. |
| Large partial blocks took over 2 s to reach a certificate, so the source was left as too slow, and they were thrown away. | The same patience. |
| Three liars held every source's three feeds, and each source had forgotten the asker before it came round again. | A source remembers until the asker has what it was denied. |
| Three near sources that never answered took turns, because a failure was forgotten after 2 s. | It is remembered until the asker is level. |
| One chunk of a snapshot exempted a source from the least pace, also for history. | History is ignored during a snapshot. |

Patience alone was not enough: with three sources on the slow link, catching up still took over three times the link's own time. With both it takes 1.0 to 1.7 times, in virtual time.
Waiting for the first acknowledgement costs each feed one round trip, which the figures above do not include.

### A window at once

The next review, on slower machines, saw 4.5 s. Its logs showed the catching-up validators falling silent for 300 to 420 ms at a time: each executed a whole window in one step, so
those whom it fed took it for dead and left. Now a step takes one answer (4f9f398), and the next two reviews saw 3.5 and 3.0 s.

The first of them also saw 5.2 s without a final block under one-way cuts that changed every 2 s, and the last review 4.1 s, where the one before had seen 1.6. So a change since e559b21 may have made it worse. Four rounds passed in 3 s, which is what the patience
comes to when it grows by 200 ms with each failed round. That growth is what lets a slow majority catch up, and I did not find why three of those rounds had no candidate. It is not mended.

## Relinking

TCP waits about as long to retry a stalled connection as it has been stalled, and a lost attempt to connect is repeated after 1 s and 3 s. So links came back 1.3 to 1.5 s after
the network. Now a silent link is given up after 1.5 s instead of 3, and a new attempt starts every 150 ms. Over 23 heals, validators heard each other within about half a second of the pinger.

The review had seen single validators stay cut off for 10 to 21 s after a heal. That did not happen once here, with the old cause unknown, so I cannot say that this cured it.

## The crowd after a halt

When a 7 s halt ended, the wallets that had waited sent 300,000 to 450,000 payments a second. Each gate heard of the others' demand about 200 ms late, by when 400 ms of work
had been let in. The chain stood still for another 0.8 s, and about 15,000 sends were refused after the demand had fallen back to 25,000.

- **Hold the crowd at the door.** Not built. 175,000 purchases at the spare 100,000 a second wait longer than a client does, and the ninth promise says to refuse at once.
- **Assume that the other lanes are as busy as ours,** for 400 ms after all reopen. Kept. In three such halts there was no second standstill, and the refusals were over
  in about a second. It refused more while the rush lasted (99,000 to 130,000, against 88,000), because the first lanes to open get a whole region's wallets, and multiplied that by 40.
  So the guess is now capped at 1.25 times the capacity. My first version also fired on a lane that was merely the last one open, and called a cut-off chain overloaded.

Validators that woke from a pause had also reported the requests in their sockets as demand, and 11,739 sends were refused. Now a long-closed lane counts nothing; the same pause refused none.

The review then found stale validators saying `overloaded` at a plain 25,000 a second. Work had piled up because a fault kept the chain from taking it, and the gate took that for a strain.
A demand under 40% of the capacity is now never blamed, and is let in while a rush's backlog clears (96128e9, f90f54a).
A few hundred such refusals remained. So a lane that was away says `cut_off` until it is current, and a strain ends with its rush (467052d). The last review found none later than half a second after a rush.

## Current, and owing a verdict

Three reviews in a row caught a current node saying `locked`, truly, just after the 1.5 s. Its head and lock were fresh enough; only its final block was late. I had twice put that down to
the exception for failovers. But a node can know: a payment accepted as slot *s* began is owed its verdict 1 s after *s* ends. So a node whose final block is that old is now stale.
It costs little, since a late closing partial block made it stale at about the same time already.

When most clocks were set back, validators waited for them and called themselves current meanwhile, because their lock seemed to lie ahead. A lock is now dated no later than its arrival.
I considered letting chain time only drift towards the clocks, which would avoid the wait. A restarted validator would then need its peers' chain time as well as their clocks, and the feedback needs its own proof. It is not built.

## The first read node

A test of twelve read nodes failed about once in thirty runs, when 24 copies ran at once. The first to reach a seed is referred to nobody, and hears again only after 5 s.
If the seed died before that, it knew no other address, although the others knew it and kept dialling it. A read node without an upstream now dials those who link to it: 480 runs, no failure.
