# Tracing the drops in an overload

> Area: speed. Two causes of accepted payments that an overload dropped.

At twice their capacity, [forty hosts](target-on-hosts.md) dropped about 2,000 accepted sends without a fault, and refused 214,344 as `cut_off`.

## Getting the drops

Five overloads of five to thirteen real validators on four cores dropped nothing. The simulator did, once execution was nearly as scarce as signature checks:
twelve validators that check 3,000 payments a second and execute 5,000, with `"uneven": 0.9`, `"rate": 300`, `"duration": "14s"` and `"surges": ["1s-4s=9000", "8s-12s=4000"]`.
A build with added logging gave each sub-block's time of sending, and what the proposer knew of its lane as the block closed.

The simulator held all of a step's messages until its execution ended, where a validator sends them at once. That made some drops of its own, and made the first cure seem to cost a fifth of the throughput.
For both rows here, sub-blocks that were cut before a step's execution left at once. The simulator now does that in steps of over 25 ms.
Doing it in every step gives every loaded seed another story. With the cures, 200 seeds of `thin-uplinks` then had 3 with a needless refusal, against none before, and `hot-lane-disks` had 4 with a revocation, against 2.

| of 48 seeds, those with | drops | late verdicts | needless revocations |
|---|---|---|---|
| before | 14 | 24 | 26 |
| [a lane cuts before a long execution](bugs/a-busy-lane-kept-what-it-had-accepted.md) | 3 | 23 | 29 |

In the other three, two slow proposers in a row put the chain over two slots behind. The next block then [skipped a slot](bugs/a-late-chain-skipped-a-slot.md), and dropped its 300 to 470 payments.

## The refusals

Real validators gave `cut_off` when a minority had slower processors. Nearly always the validator's own backlog was over 150 ms, and under a third of the lanes were full.
The chain leaves such a minority behind on purpose. Its lanes close, and `cut_off` sends a wallet to one that has room.
`overloaded` would satisfy the checker, but tells the wallet to wait, so the answer is unchanged.

## What was open at commit 55fcbc4c

An overload begins. The first refusals come after up to 500 ms. Shown by `TestKnownIssueTheFirstRefusalsOfAnOverloadWaitHalfASecond`.

It lasts, and then ends. Forty hosts dropped one accepted send in 6,000. Two causes of such drops are cured, but that run has not been repeated, and a chain that falls over two seconds behind still drops payments. For up to 10 s the refused wallets' retries then keep the p99 of 'paid' near 400 ms, and at times at seconds. A gateway whose connection stays full lets purchases expire unsent: 94 of six million did. Shown by `hosts/twice-capacity.json`.

A gateway floods a lane. The flood spills into other lanes for 3 s, or for good if the gateway ignores `chain_full`. Shown by `scripts/overload`.
