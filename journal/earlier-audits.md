# A review of acts, epochs, clocks and bad links

> Area: testing. What the audit found before 0.1.0, on one machine and on 40.

These are the audit's reports from before 0.1.0, the latest first. The present one is beside its code.

This is an independent review of commit **7bce607**, on one shared 32-core machine. The recorder and checker were extended from the documents alone; the nodes' source was
read only to [review changed tests](#changed-fault-tests). PROMISES.md lists the promises and how each is checked. No run was made twice on one commit.

**Of 356,207 payments and acts in the last three runs none was lost, reverted, repeated or forged. But two balances were wrongly passed off as current (finding 1).**
Two of the three runs fail the checker: one for that, and both on time or refusals.

## Each promise, at 7bce607

| | promise | result |
|---|---|---|
| 1 | Nothing locked or final is lost | held, also over nine changes of keys, and a reboot of everything with a whole minority on old disks |
| 1 | A majority keeps finalizing | held: the longest gap between final blocks was 873 ms, whichever faults it spanned |
| 2 | Sub-blocks are whole | held |
| 3 | At most once | held: 20,349 duplicate payments reached the chain and moved nothing. So did 441 repeated or outdated issues and redemptions |
| 4 | Signed, and the total changes only by issue and redemption | held: 609 of those took effect; 170,350 balances, 1,152 state roots and 2,056 governance states were compared |
| 5 | The very next block | held for 34,413 acceptances without faults, or under only wrong clocks, 1% loss or a change of keys |
| 6 | No gaps | held |
| 6 | Nothing stale as current | **broken**: finding 1 |
| 7 | Rollbacks are announced | held: 161 revocations, and none without a fault |
| 8 | A no is true | held |
| 8 | A verdict within 1.5 s | held without faults; **broken** under overload: finding 3 |
| 9 | Under overload, refuse and do not lose | held: none of 49,009 acceptances was dropped. Two refusals took 504 and 513 ms, where the limit is 500 |
| 9 | Within capacity nothing valid is refused | **broken**: findings 2, 4 and 5 |
| 10 | Faults cost only time | held but for finding 1, with 516,127 answers after an old or empty disk. Wrong clocks changed nothing |
| 11 | A few liars cannot get a forgery locked | not checked: no validator lied |

## Findings

1. **A final balance with a proof can be old and yet not marked stale** (promise 6). It happened twice in run C, at a validator and at a read node, each in the moment when it finished catching up.
   One answer was as of seq 1009, although a later block had been final for 5.1 s; the other was 1.1 s behind. Both were true of their `as_of`.
   A status sent in the same millisecond said `stale`, and named that block as the latest final one. The answer came 30 ms later, when the node was current.
   So the node seems to choose the block before it waits for the proof, and to judge staleness after. Earlier reviews did not ask for balance proofs.
   *The authors add: that was the cause. It is fixed, with `TestAProofThatWasAskedOfAStaleNodeStaysStale`. The review has not been repeated since.*
2. **Thin links on a minority cause `overloaded`** (promise 9). With three of seven uplinks at 1 Mbit/s, 3,656 of 13,248 sends were refused so (load average 4). Most came from the thin lanes, which said `cut_off` only 208 times.
   [The network](../docs/architecture.md#admission) has a late lane say `cut_off`, so that wallets move. But it provides only for a quarter of the validators being slow, and these were more.
3. **Under overload 38 of about 49,000 verdicts took over 1.5 s** (promise 8): up to 1,750 ms after all uplinks had shrunk to 2 Mbit/s, and 1,620 ms with all validators on one processor (load average 8 to 12).
   On b92f49e a harder starvation, in which over half of the sends were refused, gave 203 of 21,246, and up to 1,895 ms (load average 6).
4. **A change of keys closed a lane for a moment,** without any fault: five sends got `cut_off` within 60 ms (load average 4). [Epochs](../docs/consensus.md#epochs) says that lanes stay open throughout.
5. **A lane refuses an act as `overloaded` while it holds another for the same version,** without any fault. That may be the same act in another wrapping. It does no harm, but no page says so.
   *The authors add: it now answers `unsettled`.*
6. **With 1% loss, read nodes answered 68 of about 9,500 sends with `outcome_unknown`.** That is no refusal, and was true, but the rule counts it as one.

Four more sends were refused as `overloaded` in the first second of a fault.

**Found and mended meanwhile.** On 374e45b, seed 11001 had 4,141 sends refused as `overloaded` at a light load, most of them after a pause of all validators (load average 45 to 60), and on db4cfac 3,965 (load average 10 to 27).
Seed 11003 had thousands more under one-way cuts, and when validators that lagged were needed. After the changes to admission, seed 11001 has none and passes. The machine was quieter by then, so the fixes may not deserve all the credit.

## The runs

| run | flags of `audit run` | load average | result |
|---|---|---|---|
| A | `-seed 11001 -rate 500 -governed=false -datagrams=false` | 4 to 9 | passes |
| B | `-seed 11003 -rate 600 -dormant 40000 -delay 5ms`, with a program from `audit build` | 4 to 12 | findings 2 to 6 |
| C | `-seed 11006 -validators 13 -rate 300 -dormant 20000 -delay 5ms` | 5 to 15 | findings 1 and 5 |

    B: -faults one-way-cuts,rekey,clocks,loss,thin-minority,rekey-kill,thin-all,heavy-loss,rekey-cut,restart-readers,laggards,reboot-all,rekey-missed,clocks-kill,starve,long-absence,wipe,amnesia
    C: -faults rekey-kill,churn,rekey-cut,damage,rewind,rekey-missed,amnesia,crash-loop,reboot-all,pause-all,one-way-cuts,readers,restart-all,mute,deafen,flap,laggards,no-majority,bridge,wipe,pause,kill

Six runs on earlier commits (374e45b, 20ad19e, db4cfac and b92f49e) found no wrong answer, and all failed on refusals.
Two of this review's own new rules were corrected after their first runs. An act that is void in the chain has had no effect, so `dropped` is true of it.
And the lab now rests after an overload, because 16 drops that the next fault had caused were blamed on one.

The checker now finds a halt that spans several faults, or none. The tests plant a lie for every rule about a promise, and require the checker to catch it.

**Not checked:** anything on separate hosts, so neither power losses nor 40 validators nor a chain that carries more than about 3,000 payments a second. The halts of the reviews below were at 25,000 a second, and these runs do not show that they are gone.
Nor slow disks, lying validators, adding or removing validators, new operators, a restart by the operators, the index, or Ethereum transfers. Links were emulated in proxies, where loss does not slow TCP as it does in a kernel.

## Changed fault tests

| commit | verdict |
|---|---|
| 301d828 | As strict as the originals: it restores their limits. |
| 680a6a0 | **Weaker.** It drew `overload-disks` with faster disks, while the original failed 4 of 60 seeds, and gave the name `thin` to another workload. Two of its plants are coarser or aim at other code. It added a wait of 250 ms before a refusal, and the simulator has no rule on how long one takes. |
| 3f50d80 | Restores both of those weathers. `overload-disks` now passes 100 of 100 seeds. |
| b5a8980 | Adds an easier weather beside the original. Neither is drawn by default, so neither guards anything. |
| cfba102, cf4ff9a | As strict or stricter: the same violations within the same seeds, and a plant that does not apply now fails. |
| 4c1723f | As strict. It changed the workload after a plant was missed, but towards finding more. Its new storm takes 6% of the default seeds from other weathers. |
| 1a50a7a | Looser by exactly one case, and rightly: a vote for a block that is already locked and an ancestor of the later lock can lock nothing new. Its test rejects the neighbouring cases. |
| 5c41b3a | As strict: the loss model is harsher, and no limit changed. |
| d4e40a1 | Adds two tests. One fault test now waits for a resumed node's time before it pays, so it no longer shows that `connect` alone suffices; a new scripted test does. |
| 305deee | As strict about forgeries. It now tolerates a timeout on a good payment, but never a refusal. |
| d3b1835 | Sound: the simulated operators ask as the real node now answers. They always get a synced lock, where a real node syncs only once it is stale. |
| a7990bb, 98f20c9, 518f73d, 7bce607 and the others since 5c41b3a | No limit, timing or seed is loosened. 98f20c9 moves a unit test's threshold with the rule that it tests, and checks both sides of it. |

Eleven loaded weathers, among them `overload-links`, `shrink` and `thin`, are still in no default run, because some of their seeds fail.

---

# The review after the last fixes

This repeats runs B and C of [the review below](#an-independent-review) on commit **467052d**, with the same seeds and loads. It was made by another reviewer,
again without reading the nodes' source. Each run was made once, and no rule was changed. PROMISES.md lists the promises and how each is checked.

**Of 11,352,358 payments on 40 machines none was lost, reverted, repeated or forged, and nothing stale was passed off as current. But both runs still fail the audit's checker:**
a connected majority stood still for up to 4.1 s, or 4.5 s under wrong clocks, and refusals outlasted a rush by up to half a second.
The refusals at the ordinary load that the last review found did not recur. All four runs on one machine passed.

## Each promise

| | promise | result |
|---|---|---|
| 1 | Nothing locked or final is lost | held, also after a power loss on all 40 and the loss of two disks |
| 1 | A majority keeps finalizing | **broken**, by the audit's limit of 2.5 s: findings 1 to 3 |
| 2 | Sub-blocks are whole | held |
| 3 | At most once | held: 367,009 duplicates reached the chain and moved nothing |
| 4 | Signed and conserved | held: 675,762 balances and 42 state roots compared |
| 5 | The very next block | held for the recorder's 44,443 acceptances before the first fault |
| 6 | No gaps, and nothing stale as current | held: the oldest current balance lagged by 507 ms |
| 7 | Rollbacks are announced | held: subscribers got 209 revocations, and none before the first fault |
| 8 | A no is true, and a verdict comes within 1.5 s | held, without faults and at any current node |
| 9 | Under overload, refuse at once | held in the rushes after halts: the recorder's slowest `overloaded` took 461 ms |
| 9 | Within capacity nothing valid is refused | held without faults; **fails the rule** in findings 4 and 5 |
| 10 | Faults cost only time | held, with 8,840 answers after an empty disk; but see finding 5 |
| | Paid within 300 ms, final within 1 s | held at p99 before the first fault: 217 and 206 ms; 593 and 584 ms |

## Findings

1. **A majority that needed validators who were catching up stood still for 3.0 s** in run B (it was 3.5 s). Its links were back within half a second.
2. **Under one-way cuts that changed every 2 s, nothing was final for 4.1 s** in run C (it was 5.2 s). Three validators in turn took over from the same partial block.
   **The audit's checker missed this halt:** it times each fault by itself, and the halt lay across two with under 2.5 s in either. It was found by listing the gaps between final blocks.
3. **When 24 clocks were set back by 4 s, the chain waited 4.5 s** in run B (it was 4.7 s). Read nodes still stay stale for about 3 s more.
4. **78 of the recorder's sends were refused as `overloaded` as a rush ebbed,** in a tenth of a second that was within capacity. None of the load's was refused so more than half a second
   after a tenth that was beyond capacity, where the last review's run B had 284. Within that time, 15,866 such answers to the load came from validators that called themselves stale.
5. **405 `expired` came early** in run B, as chain time ran on after the clocks were set back. Each of those noes was true. This is finding 6 below, unchanged.

| | run B: seed 4102 | run C: seed 7103 |
|---|---|---|
| payments in the chain | 5,658,739 | 5,693,619 |
| gaps of over 1.3 s between final blocks, with a majority | 3.0 s (1); 4.5 s (3) | 1.6 s and 4.1 s (2) |
| and without one | 10.5 s for a split of 10 s; 13.0 s for a power loss of 8 s | 12.4 s, for 11 s after two disks were lost |
| the audit's check: wrong | 405 `expired` (5); it was 397 | none |
| the audit's check: late | a halt (1); 26 `overloaded` (4); it was 107 | 52 `overloaded` (4); it was 38 |
| the recorder's `overloaded` that a rush excused | 125 | 271 |
| the load's sends refused as `overloaded` | 379,164 | 191,917 |
| `kestrel check --strict --recovery 10s` | fails only on 128,600 payments that nobody sent | fails only on 192,241 such |

Those payments are, in number, exactly the recorder's, which `kestrel check` cannot see.

The machines were laid out as below, and near the end of each run the median one was 36 to 39% busy, and the busiest 45 to 48%. They were less busy than in the last review,
and speeds vary between machines, so **one run each does not show that the shorter halts are due to the fixes.** The capacity of 76,627 a second is the last review's, and was not measured again.
The faults were rebuilt from its lists and logs, and came up to 1.5 s later. Those did not say which of one region's links were slow or reordered in run C's last fault, or how much was reordered.
Here one lost 10% of its packets, one took 300 ms, and one reordered 30%.

On one machine, two at a time, these **all passed**:

    -seed 3106 -rate 600 -faults churn,flap,churn,no-majority,churn,pause-all,churn,flap,churn,amnesia,churn
    -seed 9301 -validators 5 -readers 3 -rate 1000 -faults wipe,pause-all,rewind,restart-all,damage,no-majority,amnesia,crash-loop,readers,kill
    -seed 9302 -validators 7 -readers 4 -rate 700 -faults deafen,mute,deafen,mute,flap,bridge,no-majority,flap,pause,churn,mute
    -seed 9303 -validators 6 -readers 5 -rate 1200 -faults pause,pause-all,pause,amnesia,flap,restart-all,bridge,churn,wipe,no-majority

## The last review's two changes to the checker

- **b0594b9, no excuse for a slow `overloaded`, is right.** Promise 9 says "at once". The change only turns passes into failures, and its test has both sides of the limit.
- **e822208, a quiet stream's first `skipped`, is right.** It does what the [API](../docs/api.md#events) says, and now compares the receipts of the skipped partial blocks too.
  It was tried on 132 combinations of start, skip and first event, and a gap after each was always found. Two corners remain, and were left as they are:
  - A first lock that trails the head by a whole block still raises a false alarm.
  - **In one case it is less strict than before.** If a faulty node's first `partial` claims to have skipped as many as its own `seq`, the start wraps round below zero, and that stream's receipts are never compared.
    (Mended since, in a8f9fa2.)
    That takes a count that is one too high, on a subscription from the chain's very start.

## Not checked this time

Runs D and E, so neither a sustained overload nor old disks on 40 machines; and all that the review below [did not check](#not-checked), but for the commits up to 467052d.

---

# An independent review

This is a review of commit **f90f54a** on 40 machines and on one, made from outside without reading the nodes' source. It does not cover later commits.
PROMISES.md lists the promises and how each is checked.

**Of 16,459,866 payments on 40 machines none was lost, reverted, repeated or forged, and nothing stale was passed off as current. But promises 1 and 9 are not kept in full:**
a connected majority stood still for up to 5.2 s, and a few validators refused as `overloaded` within capacity.
None of the four runs on 40 machines passed the audit's checker. All six on one machine did.

## The promises

| | promise | what was compared | result |
|---|---|---|---|
| 1 | Nothing locked or final is lost | All that clients saw, with the chain that each validator served at the end; also after three power losses on all 40 | held |
| 1 | A majority keeps finalizing | No 2.5 s without a final block while one was connected | **broken**: findings 1 to 3 |
| 2 | Sub-blocks are whole | Every owner's signature, mark and header, and every acceptance | held |
| 3 | At most once | Every outcome, with a second ledger; 413,521 duplicates reached the chain and moved nothing | held |
| 4 | Signed and conserved | Every payer's signature; forgeries; 936,005 balances; state roots | held |
| 5 | The very next block | The audit's acceptances before the first fault and under overload; any drop outside a fault | held |
| 6 | No gaps | Two subscribers at every node | held; see finding 8 |
| 6 | Nothing stale as current | 50 questions a second at every node, with what other clients knew a second before | held: the oldest current balance in runs B, C and E lagged by 603 ms |
| 7 | Rollbacks are announced | The same subscribers, half of which roam and go offline | held, and none came without a fault |
| 8 | A no is true | Every refusal and drop, with the chain | held |
| 8 | A verdict within 1.5 s | The time without faults, and at any current node | held |
| 9 | Under overload, refuse and do not lose | Run D | held: none dropped, and the slowest verdict took 1,169 ms |
| 9 | Within capacity nothing valid is refused | Every refusal, with all that was being sent in its tenth of a second | held without faults; **broken** in finding 4 |
| 10 | Faults cost only time | All of the above; answers after old and empty disks; evidence | held |
| | Paid within 300 ms, final within 1 s | `kestrel load`'s p99 before the first fault of runs B, C and E | held: 222, 219 and 220 ms; 598, 596 and 601 ms |

## Where the system breaks a promise

Promise 1 names no time. The limit of 2.5 s is the audit's, and is well beyond the 1.5 s of promise 8.

1. **A majority that needed validators who were catching up stood still for 3.5 s** in run B (it was 4.5 s), **and for 4.7 s** in run E (promise 1).
   Its links were back within a second. Fetching 12 s of history then took 2.5 s, and 20 s took 3.2 s: five or six times the chain's speed,
   where [Consensus](../docs/consensus.md#rejoining) gives at least seven.
2. **Under one-way cuts that changed every 2 s, nothing was final for 5.2 s** (promise 1). In run C each cut left at least 21 validators connected. The halt spanned the last two,
   and went on for over a second after they had healed. The last review saw at most 1.6 s here.
3. **When 24 clocks were set back, the chain waited for them:** 4.7 s in run B, and 3.5 s in run E (promise 1, which makes no exception for clocks; [Consensus](../docs/consensus.md#time) does).
   Validators now turn stale meanwhile, so the late verdicts of the last review are gone. Read nodes still stay stale for about 3 s after the chain has resumed.
4. **A few validators refused as `overloaded` at the ordinary load** (promise 9). In run B one that had woken from a pause refused 18 sends, with no rush at all.
   Another 266 in run B, and 329 in run E, were refused more than half a second after a rush had ended. In run B all of those answers were marked stale,
   and [Consensus](../internal/protocol/admission/README.md) says that such a validator answers `cut_off`, which would send a wallet to another lane.

## Where a rule asks for more than is promised

These also fail the runs.

5. **`overloaded` as a rush ebbs.** Most of the refusals that the rule does not excuse came within half a second of a tenth in which clients offered more than the capacity,
   at times 500,000 a second. That backlog is still an overload. The rule was left as it is, since it also catches finding 4.
   In run E one refusal, by way of a read node, took 507 ms, where the limit is now 500.
6. **397 early `expired` in run B came within 4 s of the clocks' being set back,** as [chain time](../docs/consensus.md#time) ran on beyond what any clock had shown. That is documented,
   no promise speaks of it, and every one of those noes was true. The rule was left as it is.
7. **Run D is an overload,** so both checkers' rules against refusals fail it, as they must. One validator also said `cut_off` there, to 257 sends.
8. **The checker saw 25 gaps in run D that were not there.** Sixteen quiet subscriptions began after 520, and their first event was `locked` at 521 with two partial blocks skipped.
   The checker took 521 for the head, where the [API](../docs/api.md#events) makes it 522. It now counts a first event's skips too, and finds no gap in the same record.
9. **`kestrel check` finds payments that nobody sent.** It cannot see the audit's recorder. In each run their number is exactly that of the recorder's sends in the chain.

## The two replaced rules

Commit 1c0d598 gave the checker two excuses, of which the one for overload remains. **Both old rules were wrong.** Promise 9 asks for refusals beyond capacity,
and expiry goes by the chain's time, which is the majority's.

- The rule on clocks is as strict about what is promised. A minority's clocks excuse nothing, and a false no fails as before.
- The rule on overload was not quite. It passed a refusal however long it had taken, if it had touched a rush at either end, though promise 9 says "at once". One that takes over a slot fails again.
- A tenth of a second is short, but that hid nothing here: every excused refusal fell in a whole second that was beyond capacity too.
- The capacity is what the gates let through in run D, so gates that refuse too much would widen their own excuse. With 90,290 a second, an earlier review's figure, no run's result changes.

The narrower rule on overload, and the repair in finding 8, are this review's own. The review above has since checked them.

| the recorder's sends | run B | run C | run E |
|---|---|---|---|
| `overloaded`: fail the old rule | 854 | 410 | 605 |
| `overloaded`: fail the new rules | 107 | 38 | 155 |
| early `expired`: fail the old rule | 1,762 | 0 | 0 |
| early `expired`: fail the new rule | 397 | 0 | 0 |

Run B was checked with both checkers. For the others, the old rules' figures add what was excused to what failed.

## The runs

Each had a new chain on 40 four-core virtual machines in five regions 20 to 80 ms apart, with 20 read nodes on five more, and 3 million accounts.
`kestrel load` ran on five eight-core machines, and the audit's recorder on another, with 500 shoppers a second (700 in run C).
The machines shared servers and their traffic went through tunnels, so speeds vary. Near the end of runs B, C and E the median one was 43 to 55% busy, and the busiest 64 to 75%.

Run D, seed 7104, came first. It offered 240,000 a second for 20 s without faults, and the chain finalized **76,627 a second**. That is the capacity by which the others were judged.

Runs B and C repeat two that failed before, with the same seeds and loads of 25,000 sends a second. Their faults were rebuilt from the earlier lists and logs, and came up to 3 s later.
In run C over a third of the sends go through one validator, 8% come from one payer, and 2% of purchases go through five lanes.

| second | run B: seed 4102, 240 s | second | run C: seed 7103, 235 s |
|---|---|---|---|
| 33 | six disks at 20 operations a second | 30 | a region cut off for 25 s; as it returns, power loss on three validators |
| 55 | eight clocks an hour ahead, and eight 5 s behind | 81 | 15 cut off from another 15 for 8 s, while ten reach both |
| 73 | 19 paused for 4 s | 103 | four cuts in one direction, 2 s each, of 13 to 19 validators |
| 93 | 19 cut off for 12 s, then at once the other 19 for 20 s | 125 | every read node cut off from every validator for 5 s |
| 151 | 20 cut off from 20 for 10 s | 143 | the busy validator falls silent, and loses power |
| 179 | 24 clocks 4 s ahead, and back | 164 | 21 finalize alone. Two of them lose their disks, and are left with the 19 that never knew |
| 207 | power loss on all | 202 | one region's links lose 10% of packets, reorder them, or take 300 ms, for 15 s |

| second | run E, which is new: seed 8105, 165 s, 25,000 a second |
|---|---|
| 30 | 19 cut off for 20 s, then at once 18 others. One of the three that can feed the 19 loses power as it does so |
| 78 | 24 clocks 3 s behind, for 10 s |
| 100 | power loss on every validator and read node. Five validators return on old disks, and three validators and four read nodes on empty ones |
| 117 | power loss on all validators again, 5 s after the chain had resumed |
| 147 | 16 paused for 5 s |

| | run B | run C | run D | run E |
|---|---|---|---|---|
| payments in the chain | 5,524,211 | 5,658,245 | 1,554,697 | 3,722,713 |
| the load's sends refused as `overloaded` | 464,800 | 225,304 | 3,335,226 | 438,071 |
| the audit's check: wrong | 397 `expired` (6) | none | 25 gaps; none once repaired (8) | none |
| the audit's check: late | a halt (1); 107 `overloaded` (4, 5) | a halt (2); 38 `overloaded` (4, 5) | 4,156 refusals (7) | a halt (1); 155 `overloaded` (4, 5) |
| `kestrel check --strict --recovery 10s` | only the next row | only the next row | that, and 3,335,483 refusals (7) | only the next row |
| payments that it says nobody sent (9) | 126,925 | 191,572 | 12,367 | 84,469 |

`kestrel check` does not see findings 1 to 4: it allows a halt of 30 s, and lets a fault excuse any refusal.

Two starts were spoiled by mistakes in the set-up. Run B's was stopped before its first fault. In run C's, four load hosts were still reading their trace at the start, and sent nothing.
That run went on through all its faults at a fraction of the load, and passed the audit's checker, but is not counted here.

### On one machine

Each `audit run` was made once, two at a time on 32 busy cores. **All passed.** The first two had failed in earlier reviews.

    -seed 3106 -rate 600 -faults churn,flap,churn,no-majority,churn,pause-all,churn,flap,churn,amnesia,churn
    -seed 6110 -validators 5 -readers 4 -rate 400 -faults churn,deafen,churn,bridge,churn,mute,churn,flap,churn,bridge,churn,churn
    -seed 8201
    -seed 8202 -validators 4 -readers 3 -rate 800 -faults amnesia,crash-loop,churn,damage,rewind,pause-all,restart-all,churn,flap,amnesia
    -seed 8203 -validators 9 -readers 5 -rate 500 -faults bridge,churn,restart-all,deafen,churn,wipe,mute,amnesia,churn,readers
    -seed 8204 -validators 3 -readers 6 -rate 1500 -faults pause,readers,churn,flap,readers,no-majority,churn,kill,bridge,pause-all,churn

## Not checked

Commits after f90f54a; faults during an overload; that 24 of 40 wait after a restart; dishonest validators and relays; torn disk blocks; more than 20 read nodes; more than four minutes;
Ethereum transfers; balance proofs; pruning; TLS on the API; the limits on clients; the `stale` flag of events; the client libraries.
Votes cannot be seen from outside: a premature one shows only if it forks the chain.

## Earlier reviews

None found a payment lost, reverted, repeated or forged. Their reports are in this file's history.

| commit | where | found |
|---|---|---|
| ad1cbfd | 40 machines, and one | a load within capacity refused for up to 12 s after faults; three late verdicts |
| 48e75c9 | 40 machines, and one | balances 10.5 s old given as current; a majority still for 6 s; refusals for up to 16 s after a return; early `expired` and late verdicts under wrong clocks |
| 8575027 | 40 machines, and one | a majority still for 7.1 s; validators cut off for over 10 s after a partition; `overloaded` for up to 4 s after a halt; the same under wrong clocks |
| e559b21 | 40 machines | a majority still for 4.5 s; `overloaded` from validators that were themselves behind; late verdicts, 249 of them under wrong clocks |
| e745032 | one machine | four balances over a second old given as current, at a validator; three late verdicts |
| 280feee | one machine | one such balance, at a read node; one late verdict |
