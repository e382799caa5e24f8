# Executing the retail mix

> Area: speed. Trials overlap the serial part, and hold for busy payers and new accounts.

**The problem.** At 100,000 a second on ten hosts, 'paid' had a p99 of 318 ms with the retail mix, and 230 with plain purchases.
The trace showed why. The proposer, a follower and a read node execute each partial block one after the other. They took 16, 18 and 21 ms, against 5 each.
The longer executions also made handovers late.

## The ledger

Nearly every retail payment is [tried side by side](ledger-side-by-side.md), and then applied in order. Half of that serial part went to payments whose trials did not hold.

    go test ./internal/lab/load -run '^$' -bench ExecutingRetail -benchtime 1x

These are ms for 10,000 payments, on eight cores of a quiet Zen 3. The four commits ran in turn, three times.

| commit | what it adds | |
|---|---|---|
| 5466d361 | | 13.8 / 17.9 / 17.7 |
| f84591ea | Each run of 512 is applied while later runs are still being tried. | 14.2 / 13.8 / 15.9 |
| 8eab6d85 | A trial holds while the payer's balance is enough for it and the reserves. Any earlier debit had spoiled it. | 13.7 / 11.8 / 13.7 |
| 83d8275b | A trial may open one account, which gets its number in its turn. | 12.2 / 9.0 / 10.4 |

The result is still that of executing in order. Removing any one of the new conditions fails a test against the reference ledger.

## From there to the shop

These ran on a busy Zen 5, three times each.

| change | before | after |
|---|---|---|
| The table in which tills find their requests is made on all cores: ns a payment | 362 / 392 / 397 | 107 / 110 / 108 |
| The legs are read once for all subscriptions to shares: ms for six shares | 3.1 / 3.1 / 2.8 | 1.4 / 1.3 / 1.4 |

The leaves of a till's proof are now hashed on all cores too. That was not timed alone.

## On 40 hosts

One traced run of bac74c7e, which lacked the trials that open accounts, had a p99 of 384 ms. One read node's virtual machine had 23% of its time stolen, and took 43 ms in the median to execute, and 211 at p99.
Without that node's shops the samples' p99 was 290. These were the steps' medians, in ms:

| to the lane's cut | to the proposer, checked | for the beat | proposer | to a follower | follower | to a read node | read node | to the shop |
|---|---|---|---|---|---|---|---|---|
| 10 | 19 | 38 | 15 | 21 | 18 | 5 | 26 | 7 |

A busy shop costs the ledger nothing, since credits spoil no trial. Its p99 in that run was 298 ms.

## What was left

- **Declined payments** still execute twice, as do those of a busy key with a budget. We estimate 2 to 3 ms for both. A trial of a decline would need other conditions than one that pays.
- **250,000 plain purchases a second** on those hosts had sampled p99s of 271 and 294 ms in the first two pairs of seconds. Then all validators began their first collection, and it was 330 and 510, with successors elected 130 ms after the beat.
  We did not separate the collection from the read nodes' checkpoints, or from the load's signing.
- **Many validators on one machine** have a flat profile. With 20 of them at 8,000 a second and IFMA, signatures took 16%, system calls 15%, Go's scheduler 10%, allocation 7% and the state root 6%.
  On the Zen 3, about half of each one's time at 16,000 a second does not depend on the rate. Only fewer messages between validators would change that.
