# A region comes back

> Area: consensus. History and the read nodes' stream cross a thin link once. What fills the link after that is the region's shops.

**The problem.** On separate hosts, one city's links shrank for 15 s. Its shops waited up to 34 s, and it had not caught up 45 s after the links returned.
Each of its validators and read nodes caught up by itself, over the links that had been too thin.

All figures are single runs, with 40 validators in five regions unless they say otherwise. Region 4 is squeezed for 15 s, and then widened.

## The least that it can take

At 25,000 payments a second, 15 s of the read nodes' stream are about 80 Mbit. So is the validators' history in brief, or 165 Mbit in the simulator, whose payers have no accounts.
Heartbeats, answers to wallets and the two live streams take about 27 Mbit/s. So if each crosses once, the region needs 1.1 s on a link of 240 Mbit/s, and about 6 s if all of it takes one link of 60.
At 5,000 a second and 100 Mbit/s it is about half a second.

The shops change that. While their read nodes are stale they are served from other regions, at about 450 bytes a receipt against the stream's 25. A benchmark's shops are sent every receipt of the chain.
That is 90 Mbit/s at full load, and 1,350 Mbit for the 15 s. **The best that the nodes can do is to become current soon, so that the shops come home.**

## Validators

I counted what entered the region, by kind. This is the simulator at 5,000 a second, with 12 and then 100 Mbit/s. Each row adds to the one above.

| | validators' history, Mbit | stream, Mbit | seconds from the widening until all validators are level |
|---|---|---|---|
| before | 356 | 118 | 7 |
| leave a far source when a neighbour has more, and wait longer for a neighbour | 48 | 89 | never, for one of them |
| a feed skips what an earlier one has brought | 56 | 89 | 3 |
| at most 16 messages wait in a read node's socket | 45 | 86 | 3 |
| read nodes share a stream | 89 | 86 | 3 |
| gaps under a block are shared too, and read nodes do not race a near one that is fed from afar | 50 | 65 | 3 |

Neighbours were meant to share already. But on a thin link the wait for a neighbour always ran out, and nobody ever came back from a far source.

The exception for small gaps looked harmless. In one run it kept all eight validators 2 to 6 partial blocks behind until the load ended, with 35 to 48 Mbit/s of history on a full link. Removing it took that run's history from 319 Mbit to 49.

At 25,000 a second, with 20 and then 240 Mbit/s, these changes took the history from 2,302 Mbit to 393. Three more causes showed only there.

- **A connection that has lost packets stays slow.** The one feed took 9 s to reach 19 Mbit/s on an idle link. A source's pace is now judged after 2 s, since the next source's connection is fresh. What that gains by itself is unclear: the last slow second came 6 s sooner, but other changes moved it by as much. [On separate hosts](#on-separate-hosts) it did harm, and has been changed.
- **The least window was still twice the chain's pace,** and took that from the read nodes. A feed now rests while its link has a standing queue. On four links of 60 Mbit/s that brought the validators back in 8 s instead of 14, and the stream fell from 396 Mbit to 103.
- **Behind a full link every source seems deaf or dead by turns.** After a halt, whose partial blocks are large, each source that was tried sent over a megabyte. Backing off took one such run from 1,821 Mbit to 954. Before all this it was 2,949.

The runs on four links, and the one with the small gaps, had stand-ins for work on the payment path: no sub-block entered a queue of over 40 ms, and on four links a far region always got one copy of each.
Without the second, a region that was nearly level was sent eight copies, because none of its validators counted as a relay yet. At full load that was 265 Mbit/s, and pushed it back again.
Both are now built (73b031a, 273dd53). With them, every second's p99 in the simulator is under 300 ms from 4 s after the widening in `thin-region.json`, on two seeds, and from 7 s after it at full load, on one.

## What real processes showed

By then the simulator looked good. Real processes had gained next to nothing: 20 validators at 5,000 a second, with 8 and then 60 Mbit/s, were all ready again only when the load ended, as before.
Counting bytes in the emulated link showed 42 Mbit/s going to the region's shops, for 25 s.

- **The load was not like the clients.** They close their connection when they leave a node. Its shops only unsubscribed, so whatever each node had written still crossed the link. It now does as they do.
- **The simulator sent a shop only its own site's receipts,** a fifth of what a benchmark does. And it let a read node's stream ignore queues. It now has both as they are.
- **A read node gave way to its own shops.** They fill the link until it is current, and it fell back to twice the chain's pace. The least pace is now five times, which is still less than the live sub-blocks.

| with the mended load | all ready again, s after the widening | p99 from 10 to 15 s after it, ms | TCP to the region's validators once they are back, Mbit/s |
|---|---|---|---|
| before | 13.2 | 2,195 | 10 to 18 |
| all changes up to here, at twice the pace | 12.1 | 696 | 5 to 7 |
| at five times, in two runs | 8.1 and 13.1 | 205 and 2,465 | 5 to 6 |
| and shops ask their nearest node every 2 s, not 5 | 8.9 | 240 | 5 to 6 |
| as an experiment, shops never leave their read node | 4.2 | 210 | 5 to 7 |

The machine was busy, and the runs differ by more than most of the steps. The last column is mostly backfill, which the simulator does not have. All validators reached the same missing
partial block, and each asked a far peer for a megabyte. Now one that has been overtaken waits for its neighbour, and answers are about 300 KB.

## On separate hosts

This is one run of `thin-links-on-hosts.json`, with each validator on a host of its own. Region 2's four links had 5 Mbit/s each for 16 s, and then 60.
**The cures below have tests, but have not yet been measured on separate hosts.**

**The region's validators never became level.** They were 32 blocks behind just after the widening, and 45 blocks behind 44 s later. The links were not full: round trips were
at their least, no sub-blocks were sent to the region, and history crossed once, as it should. But it came at 8.6 partial blocks a second, against the chain's 10.

The cause was the rule above that judges a source after 2 s, "since the next source's connection is fresh". It was not: every far source began slowly, and was left just as it gained speed.
One sent 7.9 Mbit/s in its first second and 15.5 in its second, and another 8.8 and 29.2. Twice the chain's pace is about 15. The foremost validator went through 22 sources in 45 s.
A source that has been left comes after all others, so once those at 25 ms were used up it turned to those at 40 and 45 ms, which gave 2 to 7 Mbit/s.
That is how TCP behaves after losses, and every connection into the region had been through the thin spell. The metrics do not have TCP's window, so this last step is an inference.

A slow source is now kept while its mean pace is rising. Dropping the early judgement altogether would be simpler, but a feed that rests on a full link relies on it to move to a free one.
In a test whose connections start at a fifth of the chain's pace, and gain 0.4 of it in each second of use, the old rule went from 160 partial blocks behind to 262 in 15 s. The new one is level by then.
The simulator does not show the fault. With one seed each, every second's p99 is under 300 ms from 4 s after the widening at 5,000 a second, and from 8 s at full load, with either rule.
The exception is one second of 425 ms with the new rule, 16 s after the widening at full load, which was not traced.

**Backfill crawled.** Region 0 got the sub-blocks of 8 blocks in 70 s, at 5.2 Mbit/s over idle links. That was mostly by design: a validator rested for four times as long as it had waited for an answer, so as to take a fifth of any link.
But on an idle link the wait is for TCP's round trips, and a rest lets its window shrink again. The smaller answers of 4998598 pay for those round trips more often, and the region also took turns among six sources that were equally far.
A validator now rests for the wait only if one of the source's heartbeats has queued in the last second, and stays with one far source. With answers that take 300 ms, it is five times as fast when nothing queues, and as slow as before when something does.
A link on which each answer makes heartbeats wait for over 15 ms therefore gains little.

**The run could not be checked,** because the chain was copied from one validator, which still lacked those sub-blocks. The merge reported 4.3 million violations against what there was.
Now [each site copies the chain](../internal/lab/hosts/README.md#what-the-folder-holds), and the merge checks against all of it or not at all.

## What it costs elsewhere

Of the scorecard's small runs, 1,100 were repeated before the back-off was added, and no row moved beyond its noise. Of ten kinds at full load, `19-cut-off` was marked worse than its record: the worst second rose from 816 to 993 ms.
The old code gives 995 in the mended simulator, so that is the shops' true bytes. Its median wait is 131 ms against 128, which may be the extra hop of a shared stream.
One seed of `regions-squeezed` dropped 2,551 payments. Four new seeds dropped 0 to 2, against 0 to 17 with the old code.

## Wrong guesses

- **That a higher target for the stream's queue would put it before history.** With 30 ms in place of 15, nothing changed, so it is still 15.
- **That any near node which is ahead is the best source.** Read nodes then followed their own validators, whose history gives way to everything, and stayed behind for a whole turn. Only a read node that is fed from afar counts now.
- **That read nodes would keep up during the squeeze,** since one stream fits. At 12 Mbit/s the validators' heartbeats take about 6.5, and the shops that have left take most of the rest.
- **That one price for crossing would do.** Two nodes that both followed from afar then each looked better to the other. The large tree's test failed, and passes now that only the later of the two moves.

## The clients behind the thin link

These came after everything above. "20 validators" is the run with 8 and then 60 Mbit/s. Pairs of figures are seeds 1 and 2 in the simulator.

### Purchases without an answer

Some purchases expired without ever being sent. It looked as if every connection was backed up, but they had tried only a few. A purchase without room went to the node with the mildest failure,
and being backed up is milder than any refusal, however old. So the far nodes passed it back and forth, and the near ones were not asked again.

After the expiry the Go client and the SDK went on looking for room, until the caller gave up and was told 'undecided'. The load asked nobody, and counted `unanswered`. All three now ask the nodes, and get `expired`.
We did not let a client say that by itself: it knows that this call sent nothing, but a payer may call again for a purchase that it sent before a crash.

| after one round without room, a purchase goes to | unanswered, with 20 real validators | `cut_off` refusals in the simulator's `thin-region.json` |
|---|---|---|
| the mildest failure, as before | 97 and 1,316 | 1,949 / 2,183 |
| every node in turn, and does not ask at the expiry | 0 | 87,316 / 105,007 |
| **every node in turn that is not shut, and asks at the expiry** | 0 in four runs | 2,524 / 3,216, with the shops' new rule |

None of those four runs counted a purchase as dropped, so each one was sent at least once. They had 17,000 to 59,000 refusals as `cut_off`, against 696 and 11,700 before, and more purchases were sent twice: 8,400 to 18,500, against 3,700 and 7,500.

### Shops that lose ground

A shop cannot measure its link, but it can compare. If its stale read node has partial blocks that have not reached it from a current one, then home is better. [Retries](../internal/retry/README.md#following-a-stream) has the rule.
Each cell gives the worst second's p99 in seconds, and then the last second whose p99 is over 300 ms. The link widens at second 20.

| a shop goes home | 20 validators | `thin-region.json` |
|---|---|---|
| only when home is current, as before | 19.5 / 17.8; 26 / 23 | 18.5 / 18.3; 23 / 23 |
| when home is 5 ahead of it, for 5 s | 14.8 / 10.7; 24 / 22 | |
| when home is 5 ahead of it, for 15 s | 11.0 / 6.2; 20 / 20 | 18.4 / 19.4; 24 / 24 |
| **when home is ahead at all, and it is 5 behind either node, for 15 s** | 6.4 / 8.0; 20 / 20 | 14.8 / 16.1; 21 / 21 |
| when home is level, and it is 10 behind, for 15 s | 10.4 / 7.4; 20 / 20 | 15.0 / 16.9; 23 / 23 |
| as an experiment, it never leaves | | 10.5 / 14.4; 20 / 23 |

The wallets' rule differs between the rows, since it was settled at the same time. By itself it brought no gain in these figures.

**Real processes have not confirmed the gain.** With 20 validators, all were ready again 6.2 and 8.2 s after the widening with the old clients, and 7.9, 5.0 and 6.8 s with the new. The machine was overloaded in all but the first of these.
One run on a quiet machine, with the third row's rule, gave 3.4 s.

Ten kinds of run at full load, with two seeds each, had no row that moved beyond its noise. So there is no gain to show at 25,000 a second either, where a region is squeezed to 12 Mbit/s for 5 s.
Needless refusals may have risen there. On four more seeds of `region-squeezed@north-america` they were 0 to 157, against 0 to 17.

### Keeping refused wallets near

In `regions-squeezed`, refused wallets go round all 40 validators. A client does not know which of its nodes are near, apart from the first, so we tried that one. None of these was kept.

| after its one doubt, a purchase that is told `overloaded` | carried, % of capacity | median wait, ms | late verdicts |
|---|---|---|---|
| goes to the next node, as it still does | 7.2 to 9.4 | 1,693 to 1,949 | 2 to 2,687 |
| goes to the first node | 7.8 to 9.7 | 1,829 to 1,953 | 1 to 10,030 |
| goes there two times in three | 7.0 to 9.5 | 1,896 to 1,927 | 1 to 10,030 |
| and new purchases begin there too, while every node is suspected | 11 to 15 | 971 to 1,019 | 8,805 to 12,851 |

Only the last gained anything, so where purchases begin seems to matter more than where they retry. But it had many more late verdicts, which break a promise. It is worth trying again once the validators keep that promise in this run.

### More wrong guesses

- **That a short stay would do.** When it ended, the shops left, filled the link again, and undid what their read node had gained.
- **That home would soon be well ahead.** With 40 validators, the shops that had left got almost nothing, and their read node one partial block in 1.5 s. It took about 10 s to get five ahead.

## What is left

- **Shops still leave once,** and do harm until their read node has overtaken them. If that gets nothing at all, they stay away. A quiet subscription never compares, and so does not have the rule.
  On four links at full load, the simulator's last second over 300 ms began 15 s after the widening, and the validators were not level within 18 s. That was not measured again with the shops' rule.
- **Refused wallets still go round all validators** when every link is thin.
- **The turns against liars** still move a read node to a seed after 10 s of staleness, so several streams may cross. And a race of half a second cannot be won with a partial block of a megabyte.
- **Snapshots, and the gaps behind them,** still cross once for each validator.
- **Read nodes cannot find a validator that none of them has as a seed.** With validators 0 to 18 cut off, five read nodes stayed stale, ten were silent for up to 1.7 s, and twenty for 0.4 s. Validators do not know each other's URLs, so they cannot refer to them.
