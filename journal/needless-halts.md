# Three halts of a majority that could have run

> Area: consensus. A late answer with history is used, rounds do not rise during a wait for witnesses, and wall clocks may be centuries wrong.

An independent review reproduced three ways in which a connected majority with sound disks finalized nothing. The times below are those of the
tests in `internal/protocol/consensus`, which run real cores in virtual time.

## Catching up threw its answers away

On a thin link, an answer with history holds up its sender's statuses. After 300 ms the fetcher took the source for dead and asked another. The answer arrived
100 ms later, and was ignored. The next source fared the same. In seed 45 of `overload-regions` the review counted 194 such changes of source.

The test's links carry 50 KB a second, so that its history needs 12 s. The majority needs the validator that is behind, and the table gives how long the chain stood still.
The last column is another test, in which the source really vanishes without closing its link.

| cure | one answer takes 0.4 s | 2 s | 6 s | from a source's death until history comes |
|---|---|---|---|---|
| none | 159 s | over 10 min | over 10 min | 318 ms |
| always wait for 1 s of silence, as the review tried | 16.4 s | over 10 min | over 10 min | 1,008 ms |
| after a late answer wait twice as long, but discard it | 16.6 s | 16.2 s | 22.4 s | 318 ms |
| **the same, but use it and return to its sender** | 16.2 s | 14.0 s | 14.1 s | 318 ms |

Any fixed wait is too long for a dead source and too short for some link. The late answer says how long is right, as a spurious timeout does in TCP.
The price is that a source which dies just after a slow answer is waited for twice as long as that answer took, and for 30 s at most.

**What went wrong.** One version returned to any source that had timed out. Two tests with a lying source then failed: it answered whenever it was told to stop, and
so won the race with the honest one every time. Now only a source that had fallen silent is taken back, it is judged by its pace since it was first asked, and an answer that is 30 s late does not count.
We also tried links of 10 KB a second, and nothing helped. There the statuses of a halted chain, with their repeated votes, fill the link by themselves.

In the simulator, with the review's patch that lets a run go on after a refusal, seed 106 now passes. In seed 45 the validator fetches at the speed of its link, and has caught up
11.8 s after the overload instead of about a minute. That seed still misses the check at 12 s, by which a subscriber must have seen one more final block.

## Climbing to a waiting validator's round

Validators that waited for witnesses opened a round every 2.3 s, although no election could be held. Others believe no round that is over eight ahead on one peer's word, so
a majority that later needed one of them climbed there at the same pace. After a wait of ten minutes, the review measured a further halt of 9 min 46 s.

| halt after a wait of one minute | for witnesses | through elections that keep failing |
|---|---|---|
| before | 48.5 s | 41.5 s |
| open no round while too few know their fence | 1.0 s | 41.5 s |
| climb without timeouts to a peer that the majority needs | 1.0 s | 0.5 s |
| **both** | 1.0 s | 0.5 s |
| both, after a wait of ten minutes | 1.0 s | 1.5 s |

The second rule is enough for these tests, whose round trip is 4 ms. But it still takes a round trip and a sync for each round, so a night's wait across regions would cost many minutes.
The first removes that for the one long wait that operators should expect. It needs the second, or validators on old disks could never reach a witness that is far ahead.

We weighed two cures on paper that jump at once. Believing any peer that the majority needs would let one liar use up the terms whenever validators start.
Letting the allowed lead grow with the time since the last lock would let a liar lead each returning validator far astray.

**Before and after both fixes,** 3,000 seeds of `storm` broke no promise. The slowest to finalize again took 4.5 s before and 4.8 s after, in different seeds.
A seed does not give the same run on both sides. These are medians, in ms, from before the drills [counted revocations](lost-purchases.md):

| drill | seeds | p99 of the worst second | longest gap between final blocks |
|---|---|---|---|
| `proposer-vanishes` | 8 | 275 → 275 | 547 → 546 |
| `region-vanishes` | 8 | 313 → 312 | 559 → 551 |
| `19-cut-off` | 8 | 412 → 404 | 740 → 719 |
| `19-return` | 4 | 205 → 213 | 545 → 547 |
| `majority-needs-laggards` | 8 | 1,410 → 1,478 | 890 → 923 |
| `one-way-cuts` | 8 | 1,007 → 1,043 | 660 → 755 |
| `one-way-cuts`, further seeds | 24 | 968 → 1,035 | 672 → 660 |

The worst second of `one-way-cuts` was 4 to 7% higher in both sets, and one of the 24 seeds had a gap of 1,261 where the worst before was 990. We did not find out whether that is chance.

## Wall clocks beyond 2116

A status whose wall clock was 2⁶² ns or more was rejected as a lie, so clocks that were one NTP era ahead halted the chain. The review proposed to clamp the reported value.
Following the value further showed that this is not enough:

- A validator that starts reports its wall clock as its guess at chain time too.
- A new network takes its time from the wall clocks, and a purchase's expiry has only 32 bits, which end in 2106. So the limit is 2100, and not 2116.
- The driver's conversion to nanoseconds wraps round outside 1678 to 2262. The year 2600 read as 2015.

On three real validators, with clocks first 136 years ahead and then 285 behind and a reboot during each, the longest gap between final blocks fell from 6,556 to 539 ms.

Two limits remain, and the [threat model](../docs/threat-model.md) states them. We reproduced the first: after a halt of two days, validators that reboot with their clocks far behind do not believe the one that
survived, because they cannot tell it from a liar. The second, that `time.Now` has no monotonic reading after 2157, is from Go's source. We could not set a host's clock to try it.
