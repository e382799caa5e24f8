# A judge that hides nothing, and a scorecard

> Area: testing. A simulator's judge that counts every kind of miss and times verdicts at current nodes, and a table that knows its noise.

**The problem.** An independent review found three ways in which the simulator flattered the system.

- A run ended at its first miss. Under overload that was usually a needless refusal, so a late verdict or a drop after it was never seen.
- A verdict was timed when a majority had signed, which no client can see. At the validator that accepted the payment, the verdict took over 1.5 s in 422 of 1,700 runs, and the judge called 83 of them late.
- Eleven of the 17 small loaded weathers and all five at full size ran in no test. `overload-links` went from 4 to 17 failing seeds in 100, and nothing noticed.

The review had a trial tool that let runs go on and counted seeds by kind of miss. This work builds on it. [docs/scorecard.md](../docs/testing.md#the-scorecard) has the rules as they are now.

## Where a verdict is timed

| option | why, or why not |
|---|---|
| At the accepting validator, always | A validator whose link is thinner than the stream cannot know. About 200 of the review's late runs were of that kind, and no design can cure them. |
| At every node that calls itself current, once, after 1.5 s | It misses a node that is stale at that moment, and calls itself current a little later without the verdict. |
| **At every node that calls itself current, from 1.5 s on** | Chosen. It is what promise 8 says. A node can become current only in a step, so a check at the deadline and one after each step miss nothing. |

The old rule stays beside the new one, because a chain that halts while all its nodes say `stale` would pass the new one.

**A wrong guess.** I expected the new rule to fail many of the loaded runs. It failed none of 800 in `shrink`, `thin`, `overload-links` and `overload-regions`: a validator calls itself stale 950 ms after its final block's slot,
which is just before a verdict falls due. So the review's 422 runs were honest, as far as this sample goes, but their clients still got no answer. The row `verdicts unknown at their own validator` counts those payments, so that going stale is not a free way to pass.
A planted bug, a validator that stays current for a second too long, is found in the second seed of `thin`.

**What it did find.** In 4 of 1,000 seeds of `storm`, and in seeds 145 of `storm-changes` and 68, 99 and 145 of `storm-checked-changes`, a current validator still says `pending` between 1.6 and 9 s after an acceptance.
In each, most validators have restarted while most wall clocks are behind. Too few are left who know the chain's time, so it starts again several seconds back, and the payment's last slot lies in the future once more.
The answers are true, and the wait is more than promise 8 allows. For a while storms counted this one case and did not fail for it. It has since been [cured](chain-time.md#a-cold-start-must-not-go-back-before-an-acceptance), and that excuse is gone.

Going on after a miss found something too. In seed 151 of `overload-regions`, no payment gets through one lane even 16 s after the overload has ended. A late verdict had ended that run before. It has not been traced.

## Two more rules that became stricter

- A drop was excused if its validator had died at any time before the verdict. Now it must have died within 0.5 s of the acceptance, as promise 9 says.
- The judge took the last slot in an acceptance on trust. Now it works out from its own clock which block is the next one, and counts a payment in any later block.

## Noise

One seed gives one run, so a rerun says nothing about noise. What matters is that any change to timing gives every seed another story. So two commits are compared as two independent samples.

A test at 95% would mark one row in twenty of a table with hundreds, so the level is 99%. As a check I compared seeds 1 to 100 with 101 to 200 of eleven kinds on one commit. None of the 61 rows was marked.

Three seeds are too few for a t-test to see a failure that strikes only some of them: waits of 500, 5,000 and 5,000 ms against 500, 510 and 520 are within its noise. That is the very change that once went unnoticed.
So a row with few seeds that moves by a factor of 1.5 gets a mark with a question mark, which asks for more seeds.

The file keeps every run, and not the table. So a part can be compared with the same seeds, shards can be merged, and a change to the statistics needs no new baseline.

## Speed

These are for seed 1 of `peak-tight`, a weather with 40 validators and 25,000 payments a second that the scenarios have since replaced, on a busy machine. The trace is the same before and after.

| | before | after |
|---|---|---|
| live memory at the end | 2.9 GB | 1.5 GB |
| time, from one run each | 37 s | 34 s |

The memory went to forty copies of the chain, and the disks now share equal rows. The heap of events took 7% of the time and now takes 3%.

The rest of the profile is flat, and about four fifths of it is the shipped code, run once for each validator: executing partial blocks, remembering settled purchases, looking for gaps in the lanes and checking certificates.
Sub-blocks were already decoded and verified once for all. I left three things alone:

- *Executing each partial block once, for all validators,* would save about a fifth. But the simulator would no longer test that they reach the same result, which is much of its purpose.
- *Sharing the preparation of a sub-block* would save 7%. Its result is valid only for the replica that made it.
- *Remembering good signatures* would save 6% at full load, and a quarter of a storm. It needs a hook in the shipped verifier, and a switch that can skip a signature's check does not belong in a validator.
