# The simulator

> Area: testing. The seeded simulator, and the bugs that it found.

Real processes give a few dozen faults a minute, and never the same one twice. The bugs that matter here need
three or four faults in one order. So `internal/lab/sim` runs the shipping consensus, lanes, ledger, feed and choice of
branch in one goroutine, on simulated links, disks and clocks. `go test ./internal/lab/sim` runs 1,000 seeds,
`kestrel sim --seeds N` any number, and `kestrel sim --verbose --first SEED` tells one run's story. A seed names a run
only for one version of the code, so the seeds below no longer show their bugs.

## Choices

**Judge from outside, and early.** The record sees each partial block when it is first stored and each vote when it
is sent, so it knows every certificate that anyone could assemble. It executes what the wallets were promised on a
model of its own, and every receipt, balance and verdict must equal the model's. Waiting for two conflicting
certificates wastes most runs, so it also fails at the first sign: a proposal that leaves out a lock of an earlier
term, a vote that is not on disk, a word in a round in which an earlier process spoke.

**Few kinds of fault in each run, aimed at moments.** Most faults wait for the next validator to propose, change term,
boot or rejoin. One is scripted: a bare majority runs ahead, then part of it forgets and the rest vanishes as the
laggards return. Before that one, 1,116 seeds did not notice old disks taken on trust; with it about one in 85 does.
One run in nine has no faults or a single crash, and there nothing may be revoked, late or needlessly failed over.

**Real signatures, checked once.** Stubbing them would need a hook in the shipping code. A broadcast is verified once
instead of at each validator. A seed costs about 0.1 s of one core, and simulates 9 s on average.

## Planted bugs

`plant_test.go` swaps in edited source with `go build -overlay`. The first seed that showed each:

| bug | seed |
|---|---|
| a vote before sync | 1 |
| a quorum of half | 2 |
| votes summed across terms | 72 |
| a skipped revocation | 24 |
| no fence on rejoining | 3 |
| a fence one round too low | 340 |
| a rejoining validator supports a short log | 226 |
| old disks taken on trust | 20 |

The rarer four show in one seed of 85 to 400. A ninth plant, testimony from before the witness heard of the restart,
broke no lock in 2,000 seeds. That rule rests on argument, not on this test.

## Bugs found

1. **Seed 1145: a block dated 22 minutes ahead was locked.** Chain time was the median of the live clocks, and two wrong
   ones of five were two of the three that were connected. Now a validator keeps the last time that a majority agreed on,
   within the bounds that a majority vouches for.
2. **Seed 3078: one wrong clock halted the chain.** The first fix let a validator that had never seen agreement go by
   its own clock. It signed a block of the future, which nobody took, so its log was the longest and it won every
   election. Now it goes by the latest time that a majority has reached.
3. **Seed 24649: a stale chain was called current.** That time can be far behind. Until the clocks have once agreed,
   freshness and acceptance go by the later bound.
4. **Seeds 1790 and 4039: a reset went back behind a subscriber's lock,** so it was told locked payments twice. The
   node lacked only history that the subscriber already had. It now sends the next final event that it can.
5. **Seeds 1552, 3963 and 3996: leaders were deposed for ever.** With round trips near 200 ms, a voter that the majority
   needed took longer than the patience to catch up, and each new leader's first entry reset the backoff. The patience
   now grows with every round that locks nothing.
6. **Seed 9342: a restart deposed a healthy proposer,** and here revoked what a survivor held. The newcomer had heard
   just enough peers to find its fence, concluded that the majority needed it, and opened a round. It now waits to hear
   everyone. A new check, at most one failover for one crash, failed in 10 of 1,500 seeds before the fix and none after.
7. **Seeds 35792 and 48677: two candidates split a failover,** because one's fitness changed between two validators'
   readings of it. Fitness now holds still while nobody leads.
8. **Seed 3062: recovery took 4 s** (no check failed). One lost answer barred the only source of history for 2 s. A
   source that has failed now merely comes last.

Three failures were the simulator's own: a disk that failed in the storm stopped its validator in the calm, a read
node could follow itself for 12 s, and two equal Ethereum transfers were compared by pointer and counted as two sends.

## The fence

I expected to break it, and did not: 10,000 extra seeds weighted towards forgetting, 9,231 of them with an old or empty
disk and 5,336 with a cold restart, lost nothing. The runs go up to these limits, and the promise ends there:

- A disk counts as forgetful until its validator has rejoined *and synced*. Fewer than a majority are forgetful at
  once, and at most `Forgetful` of those are old rather than empty.
- Testimony may be 1.3 s old, so strictly "at once" means within that long. The runs do not allow for this, and none has hit it.
- Wrong clocks are a minority at every instant, and a healed network has a majority of good ones.

For a while the runs also kept wrong clocks a minority within any 2.5 s, and later excused runs in which they were not. A review found that
this hid a real fault: without it, 5 of 12,000 seeds dated a block ahead, because old readings of a clock that had been put right made a
majority with new ones. The system was fixed instead. Readings are dropped when a clock jumps, and chain time holds its course
for 3 s against any majority. The same 12,000 seeds pass with no excuse.

The slowest return to finalizing after a storm was 5.1 s. After a long outage a round lasts up to 2.2 s, and one can
be lost to a split vote or to the runner-up's turn.

[Overload, limited links and packet loss](simulated-load.md) have an entry of their own, and so have [growth, first starts and restarts](simulating-growth.md), which widened these limits for empty disks. Not simulated: liars, the relay tree, RPC, and snapshots of more than one chunk. Other tests cover those.

## 100,000 seeds

The first sweep of 100,000 (commit 1893400, 261 simulated hours, 163 minutes of CPU) failed on two seeds that 20,000 had not reached.

- **Seed 91139: a lone validator used a term twice.** It wins its elections without waiting for a sync, so on a slow disk it ran three rounds ahead
  of what it had saved, and after a crash its fence was too low. A proposer now waits until its term is durable. With two or more validators it always was.
- **Seed 51901: a deposed proposer was believed.** As a partition healed, it heard a live majority a moment before it followed them into their round. It
  cut a partial block dated now, and its companion called that current. Proposing and freshness now need a majority that has not gone on.

Both seeds pass on that commit with the fix.
The sweep was then repeated on 5ccb078: all 100,000 seeds pass, 58,413 of them reaching adoption and 10,201 revocation.
They pass on 280feee too, with one more rule: a validator that calls itself current must not lack an old lock either.
[The bug behind that rule](coming-back.md) was within the simulator's reach all along, at seed 54. Nobody had asked.

A third sweep, at f90f54a, failed on one seed. **Seed 34276: a partial block was dated 3 s ahead,** though at most two of five clocks were wrong at once. A validator that had just started
combined an old reading of one wrong clock with a new reading of another, took the three for a majority, and then defended that time. No voter would have taken the block.
An agreement that lasts under 600 ms is now forgotten (ee34c84). That code had not changed since the sweep before; other changes had shifted the seeds' timing. With the fix all 100,000 pass.

## Two halts, after pulses, epochs and history in brief

A sweep at d2c63f2 found two seeds in which a connected majority never finalized again. Both are fixed in 7bce607.

- **Seed 22800: a tail that nobody could follow.** A follower did not ask for the sub-blocks of partial blocks far beyond its head, since history would bring them. But the leader's
  tail was nine partial blocks long, and nobody had locked any of it, so there was no history. It now asks unless some peer has locked further.
- **Seed 54568: history that nobody could fetch.** A validator keeps only the certificate that ends each answer, and an answer ended at the last certificate that fitted. So gaps between
  certificates grew each time that history was passed on, here to 161 partial blocks, and a fetcher holds at most 128. An answer that begins in a gap now ends at the first certificate.
