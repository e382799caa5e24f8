# Limits of scale

> Area: speed. Estimates, from 0.1's costs, for a million payments a second and for 100 validators.

What would stop Kestrel at a million payments a second, and at 100 validators. Neither has been run. The costs below were measured at lower rates and multiplied, so **every total is an estimate**.
[Performance](../docs/performance.md) has the runs.

## A million payments a second

A partial block would hold 100,000 payments. The limits come in about this order:

| limit | measured | at a million | what it would take |
|---|---|---|---|
| The protocol | A partial block holds 65,536 payments, which is 655,360 a second. | Too few. Admission also needs room to make up for a missed beat. | A receipt's index has 16 bits, under the state root. Widening it is a change of protocol. |
| The loop that votes | 1 µs a payment to execute, and 2.7 with all its other work | 100 to 270 ms for each beat of 100 ms | Executing and encoding on several cores. Busy shops make that hard: many payments share a payee. |
| A read node | 0.64 µs to decode before it relays, and 0.32 to execute and write | 64 ms at each level of the tree, and one core full | Decoding on several cores, or read nodes that each follow only some accounts |
| Signatures | 10 to 12 µs each in large batches | 12 cores on every validator | More cores |
| Links | 34 Mbit/s each way at 25,000 a second | 1.4 Gbit/s each way, and 0.2 more for each read node that it feeds | Links of 10 Gbit/s, also between regions. Every validator needs every payment. |
| Disks | 207 bytes a payment | 207 MB/s, synced ten times a second, and 18 TB a day | Keeping signed sub-blocks for hours and not for days |
| Memory | 39 bytes for each purchase until it expires, and its place in a table | Over 390 MB at the usual lifetime of 10 s, and 2.3 GB at the longest. Snapshots hold it too. | Nothing but memory |

The state root is no limit with 3 million accounts: every page changes in every block, which is 375,000 hashes whatever the rate. With 100 million, most payments change a page of their own.
At 1.8 µs for each changed account that is about two cores, and a block's root is computed on one.

So the wait gives way before the processors do. Each node on a payment's way works through a partial block on one core. Read nodes relay before they execute, but the validators' executions and each read node's decoding still add up.

## A hundred validators

The protocol allows 128. The simulator runs the shipped core in five regions, with 1,000 payments a second, on the costs of four-core hosts:

    go test -run '^$' -bench BenchmarkScale -benchtime 1x ./internal/lab/sim

| validators | 10 | 40 | 100 |
|---|---|---|---|
| 'paid' p99 of the worst second, ms | 192 | 182 | 192 |
| from a proposal until a majority has signed it, median ms | 17 | 16 | 16 |
| statuses and pulses that each validator sends in a second | 193 | 562 | 1,286 |
| their bytes without packets' headers, Mbit/s | 0.2 | 0.7 | 1.9 |

The waits do not grow, because they are set by distance. What grows is each validator's fixed cost, and the network's total grows with its square:

- **Messages.** Each validator sends every other 13 to 21 a second, and every busy lane cuts 20 sub-blocks a second, each with a signature to check. Forty validators use about 0.3 of a core each at 2,500 payments a second,
  nearly all of it fixed. A hundred would use about 0.75, and could not share one machine.
- **Certificates** have 51 signatures instead of 21. That is 3.3 KB instead of 1.4 in every proof, and for every read node ten times a second.
- **Failures are more frequent, and cost the same.** After all hosts reboot, all 100 must come back for [a cold start](../docs/recovery.md#resume-the-chain).

More validators add no capacity. Each still checks every signature and executes every payment.
