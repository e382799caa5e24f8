# Landing work that was written before 0.4.0 was fixed

> Area: releases. What had to go so that 43d903e4 stays readable and upgradable, and what the first fixes after it cost.

**The problem.** A large body of fixes and features had been written while version 5 could still change. Then 43d903e4 became the release 0.4.0. Its tests could not show the harm: they had regenerated the stored folder, and upgraded only from 0.3.0.

| it had | what that would have done | now |
|---|---|---|
| [packed keys](packed-keys.md) | Chains of 0.4.0 would no longer verify. | Removed. No later version can have them while clients of version 5 are served. |
| [larger partial blocks, and deputies](a-busy-lane.md) | Validators of 0.4.0 would refuse proposals, and ban peers, under load. | Removed. Version 6 can have both. |
| an edit of migration 013 | No existing database would get the new tables. | Migration 014, and a test of the released ones' hash. |
| [screening](screening.md) | It weakened promise 9. | Removed. |
| [an index of a home](index-of-a-slice.md) | It could stop for good, and lose or leak webhooks. | Removed. |

We weighed beginning version 6 at once, to keep the second row. That changes every test's chain and every simulated story, for gains that no measurement has shown below 650,000 payments a second.
The upgrade's tests now also start from 0.4.0, with its folders, bucket, anchors and index kept as fixtures or written by its own program.

## Fixes that made bugs

Independent tests of the first fixes made over twenty finds, about half of them regressions. The two worst undid a final payment, and both came from deleting a validator's records on a guess. They were [undone](bugs/former-keys-records-spoil-a-new-anchor.md).
A fix that deletes or trusts something is the first to suspect.

## What the fixes cost

32 cores of a shared EPYC, with the builds alternating, and at most 1.6% of the time stolen. The fixes were timed together, and not one by one.

`kestrel bench --scenario scenarios/proposer-dies.json --regions --strict` had no violation in any run:

| | 43d903e4 | f7939754 |
|---|---|---|
| p99 of 'paid', ms | 231 / 202 / 199 | 199 / 200 / 200 |
| a validator's µs a payment | 102 / 97 / 97 | 101 / 97 / 97 |

Five validators and five read nodes in regions, with the retail mix at 30,000 a second and three seconds at 120,000. The Go client paid a tenth. Nothing was refused or dropped:

| | 41c14f0e, before the fixes | ba51a9f0 |
|---|---|---|
| p99 of 'paid', ms | 1,144 / 1,112 / 1,148 | 1,153 / 1,300 / 1,099 |
| a validator's µs a payment | 41.4 / 40.6 / 42.0 | 42.1 / 42.3 / 40.3 |
| a read node's | 11.0 / 11.5 / 11.5 | 11.0 / 11.0 / 10.7 |

Neither shows a cost beyond the noise. Not timed: sliced nodes, the index, a rush in which purchases expire, and a till's synced writes, of which one took 3 ms in the median on a busy machine.
