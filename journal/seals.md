# Seals

> Area: consensus. A fourth level that withstands lying validators: why two rounds, why handovers, and what it costs.

Final rests on a majority, so one lying proposer could give two shops contradictory final payments. A seal is a later word on the same block from more than two thirds of the validators. The rules are in [docs/seals.md](../docs/seals.md).

## Decisions

- **Beside consensus, not inside it.** The sealer reads final blocks and writes nothing that the core reads. With 21 to 26 of 40 validators, payments go on and only sealing pauses. Its messages do not ride on the core's statuses, which we estimated at over 200 ms.
- **Two rounds.** With one, a seal may be known to a single client, and a few liars can hide it from a successor. After two, a third of the validators hold the pledges, which prove themselves. The model's `ONE_ROUND` shows the loss.
- **A handover has its own signature.** Our first rule was that new validators inherit the right to seal if their base is sealed. Two restarts can share one sealed base, so both sides sealed (`SEALED_BASE`). A restart's consents cannot serve either, since a validator may consent again. The handover names the base and the act, and is signed once for each epoch.
- **An export needs reports from every epoch that it knows of.** With only one epoch's, it misses a later seal (`ONE_EPOCH_REPORTS`).
- **A waiver is a weaker promise, and says so.** If a third of the validators are gone for good, a majority and the operators can let sealing resume. That withstands 7 liars of 40, not 13, so proofs carry it and clients are told.
- **Only clients say "sealed".** A node's word is what a seal is meant to replace. So nodes give proofs and refuse the level in other calls. The index verifies seals through the Go client, and uses the word only when asked for that level, since older clients cannot read it.

## Measurements

40 validators and 5 read nodes in emulated regions, on one machine of 32 cores, at 10,000 payments a second for 25 s. Three runs each, alternating. The host held the cores back by very different amounts, so compare rows with like waits.

| Seals | Waiting for the host | Provisional p50, p99 | Final p50, p99 | Sealed after final p50, p99 | A validator's CPU a payment |
|---|---|---|---|---|---|
| no | 19 s | 112, 194 ms | 330, 582 ms | | 54.7 µs |
| yes | 24 s | 116, 204 ms | 332, 584 ms | 60, 77 ms | 55.5 µs |
| yes | 64 s | 126, 256 ms | 342, 598 ms | 66, 152 ms | 55.2 µs |
| no | 144 s | 181 ms, overloaded | 447 ms | | 55.1 µs |
| no | 174 s | 221 ms, overloaded | 498 ms | | 58.1 µs |
| yes | 218 s | 387 ms, overloaded | 633 ms | 155, 596 ms | 62.6 µs |

The last run had 545 violations, whose text was not kept. At two to seven times their capacity on a busy machine, 16 validators gave late verdicts and dropped payments with and without seals, and broke no promise of safety.
With seals they paid 4% fewer in three pairs of runs made in turn, and 18% fewer in six pairs made side by side. They dropped payments in all nine runs, against six. We have not found out whether that is noise.

A second sitting had a quiet host: 75b6fdf5 against 02232184, three runs of 12 s each, and no violation.
Sealed came 78, 80 and 80 ms after final at p99. The p99 of 'paid' was 288, 205 and 201 ms without seals, and 206, 208 and 225 with them.
A validator took 59.6, 55.4 and 55.3 µs a payment without, and 57.1, 56.1 and 56.9 with. By the medians that is 2.7% more, or 1.5% of a core, which does not grow with the rate.

On a devnet of four, a block is sealed 11 to 12 ms after it is final.

## What the tests found

- In the simulator, 13 of 40 keys on both sides of a partition never gave two sealed histories. 14 did, and the evidence named them.
- One of 600 runs with twins failed: `compare` named a best folder that lacked the highest pledged block. It now ranks folders by their pledges first.
- An attack by hand made an export lose a sealed payment with 2 liars of 7. Both sides of a fork had executed one act, so one side's pledges held with the other's handover. Signatures now name their epoch's base too.
- An export counted a validator twice if it was made from a copy of its folder. A folder now counts for no seat.
- A client that had missed the switch of protocol said that the chain has no seals. It now asks again first.
- The model with seals and reports does not finish at five validators, so the larger settings check only the pledges.

## Left out

An expiry or a balance has no proof against a seal. Reports for an export are not signed. Streams have no event for a seal, and read nodes do not pass on evidence. An epoch's last block is sealed about half a second late.
