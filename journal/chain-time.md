# Chain time that wrong clocks cannot move

> Area: consensus. Chain time runs on monotonic clocks, and wall clocks can only make it drift.

**The problem.** Chain time used to be the majority's wall clock, held for 3 s against a jump. Slots can only rise, so a jump ahead could not be taken back:
clocks that were 2 minutes ahead for 4 s expired every waiting purchase, and then halted the chain for 117 s. A common cause, such as one bad time server, makes most clocks wrong at once.
This was the third finding in the same mechanism, which by then had five fields of state for how long an agreement had stood.

**Options**, weighed on paper:

| option | verdict |
|---|---|
| Hold against a jump for longer | Any limit is outlasted, and the halt afterwards is as long as the error. |
| Count slots without any relation to the time of day | Safe, but shops need dates, and after an outage a purchase signed yesterday would still be valid. |
| **Run on the monotonic clock, and drift towards the wall clocks at a bounded rate** | Chosen. It also removes all of that state. |

[consensus.md](../docs/consensus.md#time) has the rules. Four things were not obvious.

**Following the median of the peers can run away.** A reading of a peer's clock is wrong by up to half a round trip. If links are slower in one direction, everyone can see
the others as ahead, and a clock that jumps to the median pushes the others on, without limit. So a running clock steps only by the amount that is *certain*, to a time
that another clock has really had. Anything finer is done by drifting, which is bounded whatever the readings say. `TestClocksCannotPushEachOtherAlong` biases every reading for an hour.

**Two drifts are needed.** With one rate limit towards one target, all clocks drift at that limit while the wall clocks are wrong, and one that lags can never catch up.
So 0.05% goes towards the wall clocks and another 0.03% towards the peers. The first version had no dead band on the second, and in a test gained 2.88 s in an hour instead of 1.80:
each clock chased those that had been updated just before it. That was within the limit, but differences under 1 ms are now left alone.

**Go's monotonic clock is not good enough.** On Linux it is `CLOCK_MONOTONIC`, which a time service slews while it corrects the wall clock, by up to 8% with chrony's defaults.
One bad time server would do that to all validators together. They read `CLOCK_MONOTONIC_RAW` instead.

**An error ahead cannot be undone, and one behind can.** Setting chain time back would revive purchases whose ids have been forgotten. So a cold start errs early: it takes the latest
time that a majority has reached, and at most a day after the last block. The first plan was to wait for an operator beyond that day, but resuming with late dates is better than not resuming.
The way back from a time that is ahead is a faster drift, up to 5%, which takes effect only if a majority asks for it.

The sync marker ([old-disks.md](old-disks.md)) carries chain time too. That is more than a convenience: any group that can rejoin without the others then includes someone who knows the time,
or else is nearly everyone. So two large groups of validators with different times cannot arise.

**What the simulator found.** In one seed all clocks jumped back 18 s in the very middle of a cold start. The first proposer had fixed its time before the jump and the others after it,
so they refused its first partial block as dated in the future, and could elect nobody else. At first only a validator that was still looking for the time moved up to its peers' blocks.
Now any validator does, until the chain has locked something since it started.

A later sweep of 100,000 seeds found two more failures, both with one cause. During a cold start each validator keeps a guess at the time, made from the wall clocks of the peers that it hears.
It used to fix that guess as chain time as soon as it held an entry from the new leader. But the leader's time travels in statuses, and an entry can arrive first. Usually the guesses agree, and this did no harm. In these seeds they did not:

| seed | what changed the follower's guess | its error |
|---|---|---|
| 95873 | All wall clocks jumped between the election and the first proposal. The leader's guess was from before the jump, and one follower's from after it. | 22 min 43 s ahead |
| 2179 | Two of three wall clocks were 4.8 s ahead, and the leader took their time. The third validator's guess fell back to its own wall clock just before it joined. | 4.8 s behind |

Stepping to the median would mend one such clock, but until then it dates its acceptances wrongly, and if most followers guess alike they move the leader instead. So the rule is now that only a leader turns a guess into chain time.
Any other validator finishes rejoining only once it has taken the time from a running clock. To keep that wait short, a clock that starts is announced at once, and the announcement is read at once instead of at the next review, up to 25 ms later.
`TestAColdStartTakesTheFirstLeadersTimeEvenIfTheWallClocksJump` failed in both directions before the change. The simulator's check was right, and is unchanged.
Afterwards both seeds passed, and seeds 1 to 10,000 showed no failure of chain time. The sweep of 100,000 was not repeated for this change.

**How it was checked.** In half of its storms the simulator sets any number of clocks wrong, by up to an hour, and compares every voter's chain time with the true elapsed time at every step.
It finds a clock that follows the wall clocks, and a restart that believes them, when these are planted as bugs.

## A cold start must not go back before an acceptance

In seed 210147, at commit 6bfce03, all three validators lost power, and their wall clocks were 31 minutes behind as they resumed. Chain time began again at the earliest time that fitted the last block, 3.0 s behind what it had been.
A payment's last slot then lay in the future once more, and a validator called itself current with no verdict on it, 3.3 s after the acceptance.

This was the case that [the judge excused](scorecard.md). It failed to here, because a removed validator still had the old time, and so the judge had not yet adopted the new one. We cured the system, and deleted the excuse.

| option | verdict |
|---|---|
| Teach the judge this case too | Promise 8 would stay broken. |
| Resume as before, and stay stale until the old acceptances have run out | Every node would have to learn of the cold start, and remember it through its own restarts. |
| Resume no earlier than the moment when all their verdicts are due | After a short outage with right clocks, that puts chain time ahead, by 2.4 s in a test. An error ahead cannot be undone. |
| **The same, but first wait until so much time has passed** | Chosen. The wall clocks may show that, or else the age of the process does. |

So an outage that loses chain time now lasts at least 2.4 s, and with clocks that are behind, the validators wait 3.9 s after they start. One that is longer anyway, with right clocks, costs nothing more.
In seeds 1 to 1,000 of `storm`, no run now has this miss, and the slowest to finalize again took 3.8 s, against 3.2 s before.

## A clock cannot vouch for the blocks that it was set by

An independent review of that cure, and of [the withdrawal of restarts](restart-consent.md#a-review-of-the-withdrawal), ran 600 stories of three cold starts each, with staggered returns, wiped disks, and clocks from before 1970 to 48 hours ahead. Those held.
In them, all validators started again. It found a fault when one did not.

Validator 3 of four is paused. The others reboot with clocks an hour ahead, finalize a payment, and reboot again with right clocks. Then 3 returns, with the only running clock, which is an hour behind the chain.
It gave the payer's spent balance as final and current, at block 53, six seconds after block 88. A read node that followed it did the same, on its word. There were two causes.

**Freshness went in a circle.** A validator was current if its blocks were recent by chain time, and chain time is raised to fit the blocks that it holds. So each old block that it fetched looked new.

| option | verdict |
|---|---|
| Distrust a clock that has been raised | A clock can be behind by just the length of the outage. Nothing raises it then, and old blocks still look new. |
| Be stale while any peer has locked more | One liar could make everybody stale, and honest peers are a little ahead all the time. |
| **Require recent word from a majority that it has nothing which we lack** | Chosen. It is Raft's ReadIndex, and needs no new message, and no clock but the validator's own monotonic one. |

Read nodes needed no change. They already require a current validator's word, and time it by their own clocks. With real processes, one run each, neither kind of node now gives the old balance.

**A borrowed time skipped the wait for verdicts.** The rebooted validators took 3's time, so theirs was no cold start, and a payment's last slot lay in the future again. The wait now applies whenever a majority could leave out every running clock,
since those may all have missed a cold start. A borrowed time is usually right, so it does not jump: the validators wait for it to get there.

That has a price when most hosts reboot within three seconds. In the tests' cluster of five, after three rebooted at once, the next block was final in 2.5 s, against 0.5 s before, and after four in 3.0 s. After an outage of five seconds it takes 0.5 s, as it did.

A borrowed time may be behind the last block, so a validator also counts the time since it first saw that block. Our first version counted without limit. In seed 1441 one that had waited longer than the first leader then voted with a clock 1.1 s ahead. It now counts only as far as a cold start skips.

The simulator's sweeps had not found the review's fault, so `internal/protocol/consensus/current_test.go` stages it. We have not tried running clocks that disagree with each other and are enough to need no wait, which takes `disk trust` to arrange.

## A guess must not skip ahead

A sweep at commit 4042185 found partial blocks that were dated over 2 s ahead, in seeds 311889, 323185, 327066, 329695, 331557, 336427, 339659, 341710 and 349016. The wait for verdicts had caused that.

A validator's guess skipped at once to the earliest time at which the chain might resume, and the wait was to make that true before anyone used it. But the wait was checked only once, before the validator found its fence.
If a newer block turned up after that, the guess skipped again, and nothing waited. In seed 329695 the first leader of a new network sent one partial block, and lost power before anyone had heard its time. The next leader put chain time ahead within 0.2 s.

| option | verdict |
|---|---|
| Drop the fence when a newer block turns up | A first leader's entry can overtake its status, so ordinary cold starts would wait again too. |
| Keep the skip, and make the leader wait until its process is old enough | A process that was cut off can be older than the block. |
| **Never skip, and let the leader wait until its guess is late enough for its own log** | Chosen. |

A guess is now the later of the wall clocks' time and what the validator has counted since it first saw the block, so the age of the process no longer matters. A leader proposes nothing on a guess.
It goes by its own log, which holds every locked block, and not by the peers' floors, which a liar could raise for ever. The wait before the fence remains, so that rounds do not pass idly in the usual case.

The price is a second wait of up to 3.9 s, if the first leader of a cold start fails before anyone has heard its time. `TestAColdStartWaitsAgainIfItFindsANewerBlock` stages that. Before the change it found chain time 2.8 s ahead.
Afterwards those seeds passed, and so did seeds 1 to 3,000. The judge is unchanged.
