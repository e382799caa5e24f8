# Chain time that wrong clocks cannot move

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
